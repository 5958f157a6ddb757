# One rule for a new file, and one list of irregular tables

## A new file

**Problem.** A rewrite under `event_triggers = off` leaves a new file and little else, and so does `VACUUM FULL`. 0.4.0 told them apart by the distances between oids and by which transaction had made which index. Two tests marked as known bugs showed that one more statement defeats that, in one case for good.

**Rule.** Every new file that no notice or truncation explains has its table compared in full (`UnexplainedFiles`).

| while it is compared | why not |
|---|---|
| Always serve it | Wrong answers for as long as the comparison takes. |
| Never serve it | Each `VACUUM FULL` or `pg_repack` would close a table, and each `TRUNCATE` for a moment, since the look at the catalog is ahead of the stream. |
| Read the columns or the table again, as before | It restarts the feed of a table without a key after a harmless `VACUUM FULL` and `ALTER`, which was the third known bug. |
| **Serve it only on proof** | Chosen. |

The two proofs are facts, not guesses. `ALTER TABLE` makes a new table for large values with every rewrite, while `VACUUM FULL`, `CLUSTER` and `TRUNCATE` keep its oid. And no value changes without a write to its column's definition, whose stamp now has the command beside the transaction, so that a second write in one transaction shows.

A table under doubt gets the `Gap` of a partition that is being copied. So changes keep flowing, and queries that exclude the partition go on. A comparison counts only if it read the files that the catalog has then.

`maker`, `looks_rebuilt`, `oids_between`, the fields `makers`, `rebuilt` and `doubtful`, and the refill on suspicion went.

**A truncation on its way.** Neither proof covers a partition without a table for large values. When the look came before the stream had brought its `TRUNCATE`, it was closed in between, and `NightIT` failed on a busy machine.

| option | why not |
|---|---|
| A fact in the catalog | We found none that tells a truncation from a rewrite and outlasts `ANALYZE`. |
| Serve it until the stream reaches the look | Wrong answers after every unseen `SET UNLOGGED`. |
| Scan the queue, as `LookAhead` does | It misses a streamed truncation that was taken before its commit. |
| **Note truncations as they are received** | Chosen (`QueuedTruncations`). |

Before it closes such a leaf, capture lets the queue fill to the end of the log (`ComingTruncations`). A full queue or 5 s end the wait, and the leaf is then closed until its truncation comes. The explained file is remembered, since a later notice may tell of it again. The table is still compared.

**Left.** A partition without a table for large values that is both truncated and unlogged for a while, in either order, before capture has looked, is served until it has been compared, unless [its trigger](hidden-ddl.md#what-nobody-can-tell) recorded the truncation. One whose truncation is in the stream before it is visible, as while it waits for a synchronous standby, is closed until then. A dropped table leaves nothing to look at, so its drop [keeps the files that it found](hidden-ddl.md).

## Irregular tables

**Problem.** `obstacle` knew that a table with children cannot be mirrored, and the look before each commit did not. TimescaleDB gives a table its first child without an event trigger, so a transaction showed without its rows.

`irregular_tables` is now the one list for both, and an outline carries the table's `obstacle`, whatever it is. No catalog says that an extension answers a table's queries from elsewhere, so Citus and TimescaleDB are known by their own lists. The tests use stand-ins for both. For any other, `verify` counts rows with a query that names no pages.

## An independent try

A tester (a model) mixed `VACUUM FULL`, `CLUSTER` and truncations with rewrites, detaches, drops and unlogged spells under `event_triggers = off`, in three runs of about 950 transactions on PostgreSQL 18. No read of a table was wrong. As during a refill, the feed stays readable while its table is in doubt, and shows the unseen change only with the new copy.

**Mended.** Announced DDL that made a table unlogged was reported as damage while capture lagged. The check went by the last writer of the table's row in `pg_class`, which a truncation or `VACUUM FULL` writes again without a receipt. The receipt of the rewrite now explains it.

Routine work on six tables of 100,000 rows under inserts, in single runs at a load average of 300 to 430 on 32 cores:

| Statement | 0.4.0 | Now |
|---|---|---|
| `VACUUM`, `REINDEX CONCURRENTLY` | Nothing closed | The same |
| `VACUUM FULL`, `CLUSTER` | Nothing closed | Partitioned tables without a table for large values are closed for 6 to 8 s |
| `TRUNCATE` of a partition | Nothing closed | Those are closed for 1 to 4 s |
| `VACUUM FULL`, then `SET NOT NULL` | Five tables copied or refilled | None; three are closed for 2 s |

**Left.** The closing after `TRUNCATE` lasts as long as capture lags, and the whole table is then compared. A notice from a trigger on the truncation, with the files before and after it, would spare both.
