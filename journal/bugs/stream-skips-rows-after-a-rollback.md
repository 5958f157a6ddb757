# PostgreSQL's stream lacked rows after a rollback to a savepoint

**Found by** an independent tester (a model), by reading PostgreSQL's source.

**How it showed.** On 15.18 and 18.6, rows that a large transaction committed never arrived, and nothing said so.

**Cause.** The sender has two faults, and neither shows when it decodes the same transaction whole.

- If it finds in mid-block that the subtransaction has aborted, it drops the rest of the block. That includes the newer snapshots which others' DDL had queued there, so a table that was published meanwhile stays unpublished for this transaction.
- It keeps the command number at which undone DDL deleted a row of the catalog. A second attempt then seems to have happened at that number, before the writes in between.

**Fix.** `StreamDoubts` uses streamed rows only if nothing points to a rollback. The marks, savepoints and cuts of chunks that followed rollbacks are gone.

"No abort was reported" is not enough, since the sender reports none for a subtransaction that it had spilled. One value of 10 MB does that. So the causes are ruled out by themselves:
the first by a block whose last change lies before DDL that has been committed, and the second by the `xmax` that a failed delete leaves in the catalogs that decide what is sent.
At first any DDL during the transaction counted. One `CREATE TABLE` beside an insert of 5M rows then made other commits 46 s stale in place of 7 s, in a single run on five cores.

Before 15.13, 16.9 and 17.5, the sender does not clear its caches after such a block, so by our reading other transactions could lose rows too. Nothing is streamed on those releases.

| tried on paper | why not |
|---|---|
| Ask whether any id after the transaction's own has aborted | On a busy database one always has. |
| Have DDL write a message that no rollback undoes | A reading that starts after it does not get it. |

**Tests.** Each case of `StreamedRollbacksTest` fails on 0.5.0, and `SeededTransactionsTest` finds both faults there.

**Cost.** A large transaction is read twice if it rolls back anything that was streamed, or writes nothing more after capture has restarted or described a table. Later commits wait for the second reading.
Beside an insert of 5M rows with heaps of 1 GB, other commits were at most 9 s stale with a `CREATE TABLE` meanwhile, and 34 s with a rollback to a savepoint, which is past the promised 30 s. Those are single runs on five cores of a busy machine. [Rollbacks of rows are followed again](rollback-held-all-tables-up.md).

**What remains.** The `xmax` is gone if someone drops the table between that transaction's commit and capture's look. The positions before the drop could then lack its rows, if the rollback also went unreported.
