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
| 20000 to 20044, on 15 only | Seed 20008: [a table that was published late was blamed](audit-blames-a-right-table.md). Seed 20032 ended in a repair that was not traced, and passed once after the fixes. |
| 21000 to 21039 and 22000 to 22011 | Seed 21030: [a truncation opened a stale table](truncation-opens-a-stale-table.md). |
| 40000 to 40029, and seed 20032 eight times, at `7258bb28` | Nothing, in 15 minutes. |
| 50000 to 50061, at `325161bc` | Unknown: the log was lost unread. |

The rows from 7000 on ran at a load of 100 to 250, so they took few seeds for their time.

`RecoveryTest.catchingUpIsTriedAgain…` failed once meanwhile, at a load of 200: no second catch-up began. One begins only if the backlog is a quarter of the log since the slot's restart point, which small bursts can miss for good. The test now writes in proportion to that log.
