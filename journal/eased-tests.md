# Tests that had been eased

A model that wrote none of these changes judged each one, by its history and by running the strict form.

## Made strict again

| test | what was loose | now |
|---|---|---|
| `GuardTest` | An idle transaction was refused at four times the bound. | [The product was wrong](bugs/idle-transaction-held-log-without-bound.md). The test now lets capture see each step of the log's growth, and writes at once after the rollback. A wait that another test had gained [hid a bug](bugs/guard-refused-beside-a-current-mirror.md), and is gone. |
| `FuzzIT` | The companion hid errors of the dialect, and the judge's excuse held for any query. | [Two passes](bugs/fuzz-ran-without-the-companion.md). The first showed no hidden error. |
| `RowSecurityTest` | It turned DuckDB's `join_filter_pushdown` off. | It runs the optimizers that ship. Its first form was wrong: DuckDB 1.5.6 hands a join's bounds across `OFFSET` to a table of its own, and loses a row. It hands none to a materialized scan or to a real one. |
| `SeededMigrationsTest` | Under the default wait, a slow machine held tables, and those were not compared. | The long wait is back on both versions. The default one is a further test. |
| `SessionsIT` | Any error stood for any other in a failed block, and so did four errors of portals. A session ended before it reused a portal there. | Four pairs of errors are allowed, where both apply. Only on version 18, which can crash, does a session end early. Further seeds showed [a bug](bugs/failed-block-spoiled-a-held-cursor.md). |
| `PolicyHelpersIT` | Any refusal passed, up to a quarter of the readings. | It must also be one of the two that the manual lists for `EXCEPTION`. The cap stays. It counts 25 drawn bodies, so a seed such as 504 exceeds it with no fault. Another error than PostgreSQL's came in 11 of 1,800 readings, as the manual allows. |
| `CopyUnderFaultsTest`, the restarted refill | It passed without its fix in half of its runs. | It restarts four times, and failed on both versions without the fix. |
| `RareFormsIT`, the moved `citext` | A later look by capture could make it pass. | It reads at the commit's own position. |
| `RowSearchTest` | A known bug's test had gone with a fix that only bounds it. | [It is back](bugs/waits-for-keyless-tables-added-up.md), beside the test of that bound. |
| `FuzzIT`'s time limit | Its first pass could use the time of both. | [Each is a test of its own](bugs/fuzz-ran-without-the-companion.md). |
| `CopyTest`, rotating partitions | Two statements were swapped, which hid [a bug](bugs/survey-ahead-of-a-truncation.md). | It runs both orders. |
| `LogAddressTest` | Three cases that still held had gone with a fix that was undone. | [They are back](bugs/own-write-missed-before-capture-connects.md). |
| `TenantOwnersTest` | No owner ever answered `POSITION_PASSED`. | One does, and a block keeps its position. The product was right. |

## Judged sound

| change | why |
|---|---|
| `MirrorRig.restore` fills a new store. | Capture does not wait for its requests when it stops, and a real restore comes after its process has ended. `MendingTest`, `StoreRepairTest` and `MistypedSettingsTest` had the same race, and now do the same. |
| `RestoredBucketIT` was split from `RestoreIT`. | Every assertion is still there, and the third step wipes all that the second could leave. |
| `OverloadIT` runs alone. | Its limits are unchanged. Before, lateness counted as a known bug, so it could not fail. Its two bugs are in the known issues. The tiny cache has a test that is expected to fail; thousands of connections have none. |
| A known bug of `SourceRolesIT` names another error. | [It still asks for the rows](bugs/row-of-a-closed-table-cannot-be-sorted.md). |
| `NightIT` was cured in the product. | The test was not changed. The gap that the cure opened now needs a partition without its trigger, and `HiddenDdlTest` pins it. |
| The demo's load in `ArchiveIT` tries again. | The test was not changed, and a client must expect a change of leader. Why the leader changed with no fault is still unknown. |
| The simulation shortens the store's delay for one kind of host. | That host has neither threads nor a cache of keys, so it sends one by one what a node sends together. Hosts with threads keep the delay. This was judged by reading. |

Most cluster tests still use the quick compiler, and most tests of `postgres` a long `source.max_table_wait`. `FuzzIT` passed once under the optimizing compiler, but took twice as long on a busier machine, so that was not kept.

## Pages that contradicted each other

| subject | state |
|---|---|
| A held table's feed | Both pages say that it is late, which is a known bug. |
| Renames and changes of columns | Two cases [close a table](bugs/plain-migrations-close-a-table.md). The guide names that as a known bug. |
| `REVOKE EXECUTE` | It holds from its commit, on both pages. |
| Views that need the companion | Both pages say that it may answer. |
| Sums of floats | Both pages name the companion's rounding. |
| A lost slot | Its changes arrive by a new copy, and readers of feeds get `72000`. |
