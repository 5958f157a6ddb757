# The version log: deltas, use counts and one committer

## The problem

Query nodes, the catalog and standbys all need the tables' files and deletes as of one position. A round at the peak deletes two million rows in hundreds of files.
Kestrel's 2 TB are about 40,000 files, and a week of its feed is about 360,000. Cleanup must know exactly when an object is free, although small files share objects
and the feed shares files with the tables.

## The choices

**Entries are deltas, and the state is persistent.** A version shares every table and file that it did not change, so following the log costs what the entry says,
and a reader finds what changed by comparing references. The committer folds an entry before it writes it, so an entry that no reader could follow never reaches the log.

**Deletes are logged as runs of rows, and stored once they are large.** Rewriting each touched file's vector would make a round with scattered updates write a vector for each update.
Keeping all deletes in the state would make it grow with the rows. So a file has a stored vector and the rows deleted since, and once a minute those over 2 KB are stored in one pack.

**The fold counts each object's uses.** The entry that takes a count to zero condemns the object, with no list for a writer to get wrong. Only objects that the state never used
are condemned by name: capture's, and orphans.

**Orphans are found by name, never by age.** A key holds its epoch and its draft, which is one piece of the committer's work. Inside the committer's turn, an unused object of an older epoch
or a closed draft can never be published. The sweep repeats, since a stale node may write at any time.

**The log has its own clock.** With wall clocks, a jump of eight days on one node would have expired every feed. The clock goes on from the last entry's by the committer's monotonic time.

**Standbys get jobs through the store.** A job, its claim and its result are three small objects. None bears on correctness: the files count only when the committer publishes them under its own draft.

## Figures

`MetadataBenchmark` in apply's tests builds a state with real file counts and sixteen columns of bounds, and then changes every table in each round. The store is in memory, with no delay.
Single runs on one thread of a shared 32-core AMD EPYC whose load was over 80, so the times are upper bounds.

| tables | target files | feed files | compact changes | apply | compact tables and index | cold start | checkpoint | heap |
|---|---|---|---|---|---|---|---|---|
| 60 | 400 | 400 | 14 ms | 7 ms | 33 ms | 0.06 s, 69 requests | 0.7 MB | 1 MB |
| 60 | 40,000 (2 TB) | 360,000 (a week at the peak) | 7 ms | 6 ms | 52 ms | 1.6 s, 603 requests | 174 MB | 321 MB |
| 60 | 400,000 (20 TB) | 360,000 | 7 ms | 23 ms | 204 ms | 1.9 s, 622 requests | 332 MB | 602 MB |
| 1,000 | 40,000 | 40,000 | 100 ms | 65 ms | 330 ms | 0.4 s, 62 requests | 41 MB | 79 MB |

The first three times are for one round, which comes every 10 s.

What failed first: with 400,000 files the benchmark's 140 rounds did not end in 100 s. Lookup, planning and indexing each walked all files, and every file's statistics were decoded on load.
Now files are shelved by key range, planning looks at the newest 1,024 and at all only as often as keeps the average flat, and statistics stay encoded until someone asks.

**The miss:** a round is cheap but not flat, at 0.05 s for 400 files and 0.23 s for 400,000. A node's start and its heap still grow with the number of files, and a checkpoint with them. Entries between checkpoints grow in step, so that checkpoints cost a bounded share.
The log's own age costs nothing, since entries behind the checkpoint are deleted, but the feed's files count like any others. To make start-up flat, old files would have to move into pages that a reader loads only when a query's bounds reach them. That is not built.

## What is left to leak

- Floor markers and requests to pause are never deleted. Floors rise once in each `tables.retention`, which is about 200 small objects a day by default.
- An upload of capture's that lands after its batch was cleaned up stays until capture's next epoch.
- One small file in use keeps its whole pack, which is at most 5 MB.
