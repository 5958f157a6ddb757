# Keeping a mirror of PostgreSQL exact

Logical decoding gives rows and nothing else: no DDL, no old rows, no large values that an update left alone, and no word when the history under a slot changes.
These choices fill the gaps. They were reasoned and then tested, on PostgreSQL 15 and 18; the alternatives were not built.

| gap | choice | why not the others |
|---|---|---|
| DDL | Event triggers write the table's whole new shape to the log, inside the transaction | The stream's own relation messages cannot tell a rename from a drop and an add, and lack defaults. Reading the catalog later sees a later state. The price is a superuser. |
| Omitted large values | `REPLICA IDENTITY FULL` on tables that can have them | Looking them up in the mirror would put random reads of the store into capture. Setting it only on first need would make the table unreadable for a copy. The price is more log for updates. |
| Tables without a key | A hidden ascending id, and a local index from content to id that starts at the first delete | A hash as the key loses duplicates. A count for each hash needs state for every row, even in tables that only grow. Adding a column would rewrite the user's table. |
| Deferrable keys | Treated as no key | A swap would arrive as delete 1, insert 2, delete 2, insert 1, and lose a row. |
| Values that do not fit | The column becomes text and the table is copied again | Holding every `numeric` as text, because one might be NaN, would slow all queries. |
| Capture's state | In the metalog's cursor, with the catalog in an object that the cursor names | State in the database is rolled back by the very restore that it must detect. |
| A changed history | Each resume reads the last published commit again, and compares its place and time | A database restored from a disk copy keeps its identifier, timeline and slot, and its log soon grows past our position. |

## Joining a copy to the stream

A slot's exported snapshot would serve only the first copy, and would not survive a crash. So there is one mechanism for all copies: hold the table's changes from some commit on, take an ordinary
snapshot, and afterwards replay the held changes of the transactions that it did not see.

That has one race. A commit can be in the log before the holding starts and still be invisible to a later snapshot, and a transaction that began before the table was published leaves no events at all.
Both hold a lock on the table, so the copy first waits for the writers that it finds.

A resumed copy mixes snapshots. With a key that is harmless, if copied rows and held changes all replace: a row that nobody changed stayed on its page. Without a key it is not, so that table starts over.

## What would have gone wrong

- PostgreSQL 18 refuses updates to a published table under `REPLICA IDENTITY FULL` that has an unpublished generated column. Stored ones are therefore published there, and a table with a virtual one keeps its identity.
- A publication `FOR ALL TABLES` would make PostgreSQL refuse updates to excluded tables that have no key. Tables are added one by one.
- Any user may write a logical message, and so could have dropped a mirrored table. Ours carry a secret prefix.
- The contract suite failed on MinIO at first. After a 412 it closes the connection without saying so, which failed the next request. The client now discards that connection.
- Reading the code again found three more silent changes, now tests: a table taken out of the publication, a row type that another table's column uses, and a concurrent detach that never finishes.
- `DETACH PARTITION CONCURRENTLY` hides its rows in a first commit that fires no `ddl_command_end`, and polling for it left them visible for up to a second. Refusing the command would have meant parsing its text to find the table. Instead `ddl_command_start` arms a deferred trigger, which describes the table inside that first commit.
- An inheritance parent was mirrored with its own rows only, so queries of it silently differed. It is now left out, with a warning. Uniting it with its children would be better, but they may have more columns and repeat its keys.
