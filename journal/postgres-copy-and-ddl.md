# Keeping a mirror of PostgreSQL exact

Logical decoding gives rows and nothing else: no DDL, no old rows, no large values that an update left alone, and no word when the history under a slot changes.
These choices fill the gaps. They were reasoned and then tested, on PostgreSQL 15 and 18; the alternatives were not built.

| gap | choice | why not the others |
|---|---|---|
| DDL | Event triggers write the table's whole new shape to the log, inside the transaction | The stream's own relation messages cannot tell a rename from a drop and an add, and lack defaults. Reading the catalog later sees a later state. The price is the right to create event triggers. |
| Omitted large values, [up to 0.2.0](postgres-copies.md) | `REPLICA IDENTITY FULL` on tables that can have them | Looking them up in the mirror would put random reads of the store into capture. Setting it only on first need would make the table unreadable for a copy. The price is more log for updates. |
| Tables without a key | A hidden ascending id, and a local index from content to id that starts at the first delete | A hash as the key loses duplicates. A count for each hash needs state for every row, even in tables that only grow. Adding a column would rewrite the user's table. |
| Deferrable keys | Treated as no key | A swap would arrive as delete 1, insert 2, delete 2, insert 1, and lose a row. |
| Values that do not fit | The column becomes text and the table is copied again | Holding every `numeric` as text, because one might be NaN, would slow all queries. |
| Capture's state | In the metalog's cursor, with the catalog in an object that the cursor names | State in the database is rolled back by the very restore that it must detect. |
| A changed history | Each resume reads the last published commit again, and compares its place and time | A database restored from a disk copy keeps its identifier, timeline and slot, and its log soon grows past our position. |

## Joining a copy to the stream

This, and `REPLICA IDENTITY FULL` for large values, was the way up to 0.2.0. [What replaced them](postgres-copies.md).

A slot's exported snapshot would serve only the first copy, and would not survive a crash. So there is one mechanism for all copies: hold the table's changes from some commit on, take an ordinary
snapshot, and afterwards replay the held changes of the transactions that it did not see.

That has one race. A commit can be in the log before the holding starts and still be invisible to a later snapshot, and a transaction that began before the table was published leaves no events at all.
Both hold a lock on the table, so the copy first waits for the writers that it finds.

A resumed copy mixes snapshots. With a key that is harmless, if copied rows and held changes all replace: a row that nobody changed stayed on its page. Without a key a row that is copied twice stays twice.

| way to resume without a key | verdict |
|---|---|
| Start over, as 0.1.0 did | Such tables are usually logs, and often the largest. |
| Replay each held change against the snapshot of its page | The stream does not say on which page a row lies. |
| Read the rest as of the first snapshot, by `xmin` | Rows deleted meanwhile are gone, and a snapshot does not list subtransactions. |
| A checksum for each range, and copy those again that differ | Does not fit the cursor, and under random updates all differ. |
| **Keep an exact prefix, and bring it up to the new snapshot** | Chosen. The others were only reasoned. |

Rows are passed on in the order of their `ctid`, so the cursor holds one place and one count. If the stream shows no delete, the prefix can only have gained rows, in free space. They are told by `xmin`, a test that can err
in two ways: a transaction that was open at the first snapshot looks early, and a frozen row from before a wraparound looks late. The horizon is chosen so that only one of the two is possible, and then a count of the other
rows proves the test right. Any doubt starts the table over. The price is one counting scan of the prefix, inside PostgreSQL.

## The speed of a copy

The 1.1M to 2.7M rows/s of 0.1.0 were largely the load of the machine: at a raised priority the same code copied a narrow table at 6.4M. Two real costs remained. The figures are millions of rows a second,
two runs each, on a shared machine with a load of 34 to 58; [the manual](../docs/reference/copies.md#copies) describes the tables.

| tables | before | after | what was found |
|---|---|---|---|
| 200 of skewed sizes | 1.6, 1.7 | 3.0, 3.2 | A table under 8 MB got one worker, and each waited for two commits in turn. Ranges now follow the table's size, and the next tables take their snapshots early. |
| Random UUID keys | 2.6, 2.8 | 2.9, 3.1 | Merging runs of two keys led the profile. Dealing keys into buckets first took sorting from 224 to 65 ns a key. |
| Narrow | 6.4, 6.5 | 5.7, 6.7 | Passing rows on in order gave 5.4 while a worker could hold only 5 MB, about one range. It may now hold 12. |
| 32 columns | 0.76, 0.77 | 0.72, 0.86 | Nothing stood out; that is about as many values a second as in the narrow table. Eight workers did no better than four. |

Small tables cost about 15 ms each: 4,000 of one row took 59 s at a load of 116.

## Failovers, tried for real

`HistoryTest` uses standbys, `pg_basebackup` and `max_slot_wal_keep_size`, on 15 and 18. The check of the last commit held: no case gave a wrong row or a lower position. What failed was around it.

| finding | cause | fix |
|---|---|---|
| PostgreSQL did not shut down while the store was out. | A WAL sender waits until everything is confirmed, and our reader kept answering. | Losing the ticking connection closes the reader. |
| A slot that was copied to a standby without its log stopped capture for good. | PostgreSQL does not mark it as lost. | Error `58P01` counts as a lost slot. |
| A new copy held all log until its end, so the limit that took one slot would take the next. | Only published commits were confirmed. | A crash starts that copy over anyway, so it confirms what it has read. |
| With a frozen primary first in the URL, capture never reached the promoted standby, and `status` said nothing for 30 s. | The frozen host accepted the connection, and the one time limit covered all hosts. | Each host gets its own limit, and silence is reported after 5 s. |
| On 18 every failover cost a copy. | The slot was not marked `failover`. | It is now, also when 0.1.0 made it. |
| Reading your writes by `pg_current_wal_lsn()` would be stale once the log had gone back (found by reading). | Positions are then the LSN plus a constant. | `current_position()`. Padding the log instead would have sent junk to every other reader of it. |

## Without a superuser

Letting `rds_superuser` pass the check, as 0.1.0 did, was not enough: a function's `SET` clause may name a custom setting only for a true superuser, and a table of another owner would have made the event trigger fail
its owner's DDL. Such a table is now left out and named. The check tries to create an event trigger instead of guessing at role names. Following DDL by polling the catalog would need no such right, but cannot place it in commit order.

## S3

Objects are written from one array, so they stay under 2 GiB, and in practice near 64 MB. [One PUT takes 5 GB, and multipart is advised from 100 MB](https://docs.aws.amazon.com/AmazonS3/latest/userguide/qfacts.html), so there is none: it would only add
abandoned uploads to clean up. 409 and 503 are retried and only 412 means that a key is taken, [as documented](https://sdk.amazonaws.com/kotlin/api/latest/s3/aws.sdk.kotlin.services.s3.model/-put-object-request/if-none-match.html). A scripted server found three gaps.
A 200 without a whole listing passed for its end. Keys out of order passed. And a server that refuses a large upload by hanging up hid its 412 from every retry; the next attempt now first looks for the key.

## What would have gone wrong

- PostgreSQL 18 refuses updates to a published table under `REPLICA IDENTITY FULL` that has an unpublished generated column. Stored ones are therefore published there, and a table with a virtual one keeps its identity.
- A publication `FOR ALL TABLES` would make PostgreSQL refuse updates to excluded tables that have no key. Tables are added one by one.
- Any user may write a logical message, and so could have dropped a mirrored table. Ours carry a secret prefix.
- The contract suite failed on MinIO at first. After a 412 it closes the connection without saying so, which failed the next request. The client now discards that connection.
- Reading the code again found three more silent changes, now tests: a table taken out of the publication, a row type that another table's column uses, and a concurrent detach that never finishes.
- `DETACH PARTITION CONCURRENTLY` hides its rows in a first commit that fires no `ddl_command_end`, and polling for it left them visible for up to a second. Refusing the command would have meant parsing its text to find the table. Instead `ddl_command_start` arms a deferred trigger, which describes the table inside that first commit.
- An inheritance parent was mirrored with its own rows only, so queries of it silently differed. It is now left out, with a warning. Uniting it with its children would be better, but they may have more columns and repeat its keys.
- Adding a table locks the publication until the commit, so one long transaction that created a table blocked every other `CREATE TABLE`. The second now gives up after 0.3 s, and its table arrives by a copy.
- A detached partition, or a child table, brought its parent's excluded columns into the bucket under its own name.

## Found by comparing unusual databases with their mirrors

| finding | fix |
|---|---|
| DDL under an old snapshot described the table as that snapshot saw it, and undid the columns that others had added or renamed since. | The trigger looks for replaced or unseen catalog rows, and then asks for a copy. Capture also describes the table afresh after any such DDL. A row lock for each table would be exact, but would make unrelated DDL wait. |
| A typed table missed `ALTER TYPE … CASCADE`. | Typed tables are announced with it. |
| A primary key `ON ONLY` a partitioned table merged rows that were still allowed to repeat. | A key counts once its index is valid. |
| A table made by `EXPLAIN ANALYZE CREATE TABLE AS` was missed until a restart. | Capture looks for unpublished tables every ten ticks. |
| `aclitem[]`, which PostgreSQL cannot send in binary, stopped the stream for good. | That error switches it to text. |
| Text without a form in UTF-8 stopped the stream for good, even once corrected. | The log counts as lost. The new copy names the table and waits. |
| `quote_all_identifiers` changed stored names. | It is turned off wherever we print. |
