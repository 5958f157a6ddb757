# A rollback to a savepoint in a large transaction held all tables up

**Found by** measuring the cost of [an earlier fix](stream-skips-rows-after-a-rollback.md).

**How it showed.** Beside an insert of 5M rows that rolled back to a savepoint, other tables were 34 s stale.

**Cause.** Any rollback had the transaction read again whole after its commit. But neither of the sender's faults follows from a rollback alone: one needs others' DDL in a block that was cut short, and the other needs undone DDL. Both were already ruled out by themselves, since some rollbacks go unreported.

**Fix.** Undone rows are dropped, and the rest is used. Ahead of each block and of the commit, `pg_xact_status` tells which subtransactions have aborted, so reported and unreported rollbacks take one path.
`Savepoints` ends a chunk at a savepoint every 4 MB at most, and keeps the messages after it on disk. So a rollback into the middle of a stored chunk works too, which 0.5.0 read again.
Nor does a partition that others attach or detach meanwhile have it read again, unless it has truncated a table.
A block that may have missed DDL now counts only if another follows it. After a rollback, later DDL on a mirrored table counts as a trace of undone DDL, which it could have wiped out.

| only reasoned | why not |
|---|---|
| Close the transaction's tables, and let the others go on | The stream is doubted because it may leave a table out, so those tables are not known. |
| Keep all rows of subtransactions on disk until the commit | Later commits would wait in proportion to their number, even with no rollback. |

**Tests.** The cases of `StreamedRollbacksTest` and `OpenTransactionsTest` that need no second reading fail without the fix. `SavepointsTest` and `SeededTransactionsTest` draw histories, and `CaptureTest` checks that no object is left over.

Beside 5M rows with one rollback, other tables were then at most 9.8 s stale, and 8.6 s with 45 of 500 batches rolled back. Those are single runs on three cores of a busy machine.

**Cost.** For a large transaction with savepoints: two queries for each block, and up to 1 GB of capture's disk.

**What remains.** Undone DDL, and a table that changes under the open transaction, still have it read again while all tables wait.
