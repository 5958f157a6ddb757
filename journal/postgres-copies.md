# Copying a large table without holding anything

A copy used to read its table at one snapshot, under a lock, while its changes waited on disk and the slot held all log since it began. At 2 TB that is most of an hour in which vacuum stands still
and any DDL, with the inserts behind it, waits. Resuming it after a crash turned every row into an upsert: 41% of the keys then had only an `update` in the feed.

## With a key

| way | verdict |
|---|---|
| Ranges of the key, dropping changes beyond the last one copied | The feed is exact with no state. But random keys make every row a random read, and capture would have to compare keys in the source's collation. |
| Ranges of pages, and every change an upsert | Right rows, wrong feed: the stream does not say on which page a row lay. |
| The same, asking the mirror which keys it has | Each batch of random keys scans all that was copied, and a new copy of everything has published nothing to ask. |
| Telling copied rows from changed ones by `xmin` alone | A frozen row from before a wraparound can look new, and would be lost. |
| **Ranges of pages, and the given keys on capture's disk** | Chosen. The others were only reasoned. |

A piece waits until the stream has brought all that its snapshot sees, and then leaves out the keys that the stream has touched. `xmin` is only a hint of which rows to look up after a resume.
On a running cluster, 2M rows beside 500 writes a second and a kill halfway gave one insert for each key. The longest transaction took 0.35 s, and the slot was at most 2 MB behind.

The key store first made a copy of 3M random UUIDs take about 18 s instead of 3. We suspected compaction; it was the writers waiting for each other. These are single runs of 3.1M keys from four threads, at a load of 60 on 32 cores.

| RocksDB | seconds |
|---|---|
| Its defaults | 13.0 |
| Unordered writes | 3.8 |
| And each piece sorted | 2.5 |
| **And no compression** | 1.8 |

## Without a key

We found no exact way that needs only short snapshots. If one of two equal rows is deleted, nothing says whether it was the copied one. And `xmin` names subtransactions, which neither a snapshot nor the stream lists.
So the old rows are copied in pieces, deletes are applied in a way that can only leave too few, and one last snapshot counts them and reads the rest. That scan took 0.7 to 1.1 s for 360 MB on one busy core, so at 2 TB it still lasts many minutes, though without a lock.

The index of such a table's rows now keeps a journal of how to undo what is unpublished, so a resume takes it back instead of reading the table again.

## Values that an update leaves out

`REPLICA IDENTITY FULL` made a counter beside 20 kB write about 100 times the log. Without it 300 such updates wrote 75 kB, against 82 kB before `up`.

| where the value comes from | verdict |
|---|---|
| The source | It is ahead. |
| A copy of the whole table on capture's disk | Built first. It needs the table's size in disk, and stops the stream while it loads. |
| A cache of large rows only | Whether a value is stored out of line cannot be told from the log, and a missed write would make the mirror's older value look current. |
| **Every recent row of a table that has omitted a value, and else the mirror** | Chosen. It costs one resume for each table that the statistics did not give away, and its large transactions wait on disk. |

After a kill, 300 updates a second at random on 5,000 such rows were 8 and 12 s behind at first, and under a second once the cache was warm. That was with S3's delay, at a load of about 60.

## The owner's functions

Planning any query of a table folds the immutable functions in its indexes and statistics, and no setting stops that. Looking for such objects first would race with `CREATE INDEX`, which our lock allows.
`SET ROLE` can be undone by the function itself. Inside a `SECURITY DEFINER` function it cannot, so each connection has a temporary one that belongs to the table's owner. Where the owner cannot see all rows, a view in the same
rolled-back transaction lends that right. `COPY … TO STDOUT` cannot run in a function, so each piece is materialised once more.

## Standbys

Comparing with `pg_stat_replication` would need `pg_read_all_stats`, and our own reading of quorums. A synchronous commit of our own before each metalog entry needs neither, and covers the stream, catching up and copies in one place.
Writing it showed that a message outside any transaction made the queue skip the start of the next one.

## The audit

Comparing at one exact position takes a new slot, which waits for every open transaction. Instead the mirror is read first and the source after it, and the feed says which rows changed in between.
With rows of 60 MB the first version ran capture out of memory, together with parallel lookups of such values; we fixed both and did not find out which was enough.

## The stalled stream

Under heavy writes the stream once stood still for three minutes, with 4 MB unsent at the sender and nothing in capture's socket. On loopback we kept the receive buffer at 32 kB, to make the kernel gather rows.

Senders that were always ahead of the reader never showed it, which is why our first tries failed: their rows are gathered into large packets. It takes a sender that is slower, so that tiny packets arrive one by one.
The kernel then counts their overhead against the buffer and offers a smaller window, while the sender's segment stays at half the largest window that it has seen. `ss` showed a window of 20,000 to 31,000 bytes, a segment of 32,000,
up to 4,096,000 bytes unsent and an empty receiver. Nothing moves then until the sender's probe timer fires.

| 40 s of such a sender, two runs | silences over 150 ms | MB read |
|---|---|---|
| 32 kB buffer | 63 and 98 | 156 and 182 |
| The kernel's own | 0 and 0 | 242 and 223 |

We reproduced that state, but not its length: none of ours lasted minutes. The small buffer is gone. A smaller segment would have kept its gain, but Java cannot set one.
The price, by the earlier measurements, is half of the stream's speed on loopback, which now matters only for large open transactions. Capture also asks PostgreSQL what a silent sender is doing, and opens the stream again.
