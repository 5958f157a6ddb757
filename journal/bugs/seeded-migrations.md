# What the seeded migrations found

`SeededMigrationsTest` has three sessions take turns at random DDL and writes, some under `REPEATABLE READ`, beside copies and restarts. It compares every readable table with PostgreSQL at each commit, and replays the feeds. The audit samples no rows, and a repair fails the test. CI runs seed 1 on 15 and 18. A seed fixes the draws, but not which locks capture holds.

| seeds, each on 15 and 18 | result |
|---|---|
| 1 to 5 | [A label that was renamed beside a new column](label-renamed-beside-new-column.md). |
| 100 to 119 | Seed 116: [a stream without an id](stream-without-an-id-loses-rows.md). |
| 200 to 224 | Seed 223: the first, for a composite type. Seeds 206 and 207 had the symptoms of the second, and were not traced further. |
| 300 to 313 and 400 to 411, after those fixes | Nothing, in 17 minutes. |
| 7000 to 7029 | Nothing, in 24 minutes. |
| 8000 to 8034, after the fixes of [DDL that changes values in passing](values-that-ddl-changes-in-passing.md) | Nothing, in 32 minutes. |

The last two rows ran at a load of 100 to 250, so they took few seeds for their time.

`RecoveryTest.catchingUpIsTriedAgain…` failed once meanwhile, at a load of 200: no second catch-up began. One begins only if the backlog is a quarter of the log since the slot's restart point, which small bursts can miss for good. The test now writes in proportion to that log.
