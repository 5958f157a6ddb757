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

## What nobody can tell

**Rule.** A relation is served only while it is known to be as described: by what the next statement found, or by the catalog if no statement has changed its layout. Otherwise it is closed.
Where only its description is in doubt, it opens with the next one and is not read again (`BriefClosures`). That makes a false alarm so cheap that the rule needs no exceptions.

A statement's snapshot is from before its wait for its lock. What committed meanwhile is not in the finding, but the rows that it replaced name it. If the statement then overwrote those rows, the table is closed between the two commits.

| option | why not |
|---|---|
| Trust the other transaction if it has a notice | A row names only its first replacer, and unseen DDL may have been second in the queue. |
| Compare or copy the table | Two runs of one migration would close a large table for minutes. |
| Go by the row in `pg_class` | `TRUNCATE`, `CLUSTER` and grants write it too. The table's row in `pg_type` has its name, and they leave that alone. |

`TRUNCATE` fires no event trigger, and leaves the same catalog whether or not a partition without large values was unlogged for a while. Such a partition now has a trigger that records the file found and the file made, and those must lead from the known file to the present one.
Adding `TRUNCATE` to the guard would have saved a trigger. But the guard runs before the statement, and could not tell `TRUNCATE` from `TRUNCATE`, `SET UNLOGGED`, a load and `SET LOGGED`.

A partition without that trigger is [closed until it has been compared](bugs/unseen-ddl-beside-a-notice.md). That is one which was being written to at each start since the upgrade, since waiting for its lock would hold the upgrade up.

## An unseen `USING`

**Problem.** A column counted as witnessed if a trigger had seen the transaction that last wrote it. So a statement vouched for a `USING` that committed while it waited, or that followed it in its transaction.

**Rule.** Values change only in a rewrite, which replaces the file and the table for large values. A column is trusted if a trigger saw this very version of its definition, or if its table still has a file with which its columns were judged.
They are judged before each statement and each rewrite, and only the file that such a rewrite makes is trusted as it is. The exemptions for a transaction's own writes went.

A version is the transaction with the command, or with the row's address. Either will do, since DDL that rolls back overwrites the command and `VACUUM FULL` of the catalog moves the row.
New partitions note their files too. Before, a table whose partitions were all newer than the record was never suspected.

**Cost.** In a table without a table for large values, an `ALTER` of a column that waited behind a `TRUNCATE`, `VACUUM FULL` or `CLUSTER` withholds that column, with a warning. So does one statement that both alters a column and sets the tablespace there.

## A commit that is not yet visible

A commit is in the log before other sessions see it, and for long if it waits for a synchronous standby. The look gave up after 2 s, and passed the commit on without its DDL. That gained nothing, since nothing is published before the standby has it. It now waits without a bound, and `status` says why.

PostgreSQL sends a commit's invalidations just after it makes the commit visible, and only then gives up its locks. So each look first reads `pg_locks`, and waits for transactions that have ended and still hold a lock that only DDL takes. That took 0.1 ms on a server with three sessions, up to fifty times a second. It grows with the locks held, and the rest between looks grows with it.
