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

**Left.** A partition without a table for large values that is truncated and then unlogged for a while, before capture has looked, is served until it has been compared. A dropped table leaves nothing to look at, so `DROP TABLE` first notes the files of the tables that its text names. One that goes with its schema, or inside a function in the language SQL, is not noted.

## Irregular tables

**Problem.** `obstacle` knew that a table with children cannot be mirrored, and the look before each commit did not. TimescaleDB gives a table its first child without an event trigger, so a transaction showed without its rows.

`irregular_tables` is now the one list for both, and an outline carries the table's `obstacle`, whatever it is. No catalog says that an extension answers a table's queries from elsewhere, so Citus and TimescaleDB are known by their own lists. The tests use stand-ins for both. For any other, `verify` counts rows with a query that names no pages.
