# What hid DDL that fired no trigger

DDL under `event_triggers = off` leaves no mark in the log, only in the catalog. Four known issues had one cause: something else wrote that catalog before capture had looked, or capture looked too soon.

## What a statement found

**Problem.** While capture was behind, a later change of the same name or key, or the drop of a schema, overwrote the trace. Old rows were served at the positions in between.
To tell, the later statement must say what it started from. But at its start nothing says which tables it will touch, and at its end the old rows are gone. Only the last option was built.

| option | why not |
|---|---|
| Close each table for which DDL is on its way | Every migration would close its tables for as long as capture lags. |
| Publish no position before that DDL | All tables would stand still, and reads of the past would still find those positions. |
| Note the tables that the statement's text names | It was done for `DROP TABLE`, and missed schemas, cascades and functions in SQL. |
| Note every table at each start | Its cost grows with the catalog. |
| Open a cursor at the start, and fetch at the end | The statement may run the owner's code in between, which could put its own cursor under that name for the definer to run. |
| **Declare the trigger's function `STABLE`** | Chosen. It then reads by the statement's own snapshot, which still has the old rows, while the volatile functions that it calls see the new ones. |

**Rule.** A statement that changes a table's name, columns or key keeps what it found. The first such finding after the table's last description must match that description, or the table is copied again from the commit in hand.
A dropped table's files come the same way, so the search of `DROP TABLE`'s text went. The findings have a table of their own, since altering that of the receipts would make an upgrade wait for `pg_dump`.

A finding counts only if its snapshot saw the last description's transaction. Otherwise two ordinary statements in one lock's queue would look like damage.

**Left.** The snapshot is from before the statement's wait for its lock, so unseen DDL that commits during that wait is not in the finding. The older checks by writer and by file still hold there. They miss only a drop, or a change of the same name or key.
`TRUNCATE` fires no event trigger, and leaves the same catalog whether or not the partition was unlogged for a while. A trigger on truncation in every partition could tell, and was not built.

## An unseen `USING`

**Problem.** A column counted as witnessed if a trigger had seen the transaction that last wrote it. So a statement vouched for a `USING` that committed while it waited, or that followed it in its transaction.

**Rule.** Values change only in a rewrite, which replaces the file and the table for large values. A column is trusted if a trigger saw this very version of its definition, or if its table still has a file with which its columns were judged.
They are judged before each statement and each rewrite, and only the file that such a rewrite makes is trusted as it is. The exemptions for a transaction's own writes went.

A version is the transaction with the command, or with the row's address. Either will do, since DDL that rolls back overwrites the command and `VACUUM FULL` of the catalog moves the row.
New partitions note their files too. Before, a table whose partitions were all newer than the record was never suspected.

**Cost.** In a table without a table for large values, an `ALTER` of a column that waited behind a `TRUNCATE`, `VACUUM FULL` or `CLUSTER` withholds that column, with a warning. So does one statement that both alters a column and sets the tablespace there.

## A commit that is not yet visible

A commit is in the log before other sessions see it, and for long if it waits for a synchronous standby. The look gave up after 2 s, and passed the commit on without its DDL. That gained nothing, since nothing is published before the standby has it. It now waits without a bound, and `status` says why.

By reading, PostgreSQL sends a commit's invalidations just after it makes the commit visible. A backend that is descheduled between the two for capture's next two queries would have its DDL found one look later. Closing that needs `pg_locks` at each look, fifty times a second, which was judged too costly for the source.
