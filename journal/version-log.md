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

**Orphans are found by name, never by age.** A key holds its epoch and its staging, which is one piece of the committer's work. Inside the committer's turn, an unused object of an older epoch
or a closed staging can never be published. The sweep repeats, since a stale node may write at any time.

**The log has its own clock.** With wall clocks, a jump of eight days on one node would have expired every feed. The clock goes on from the last entry's by the committer's monotonic time.

**Standbys get jobs through the store.** A job, its claim and its result are three small objects. None bears on correctness: the files count only when the committer publishes them under its own staging.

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

## A round that does not grow

That still left a round at 0.03 s for 400 files and 0.20 s for 400,000. We expected a walk over all files, and there was none: three duties each looked at up to 1,024 files of every table, and 60 tables reached that.

| duty | now | ms a round: 400 files | 40,000 | 400,000 | before, at 400,000 |
|---|---|---|---|---|---|
| Apply | Files are shelved by age in doubling sizes, each shelf under a tree of key ranges. | 3.1 | 3.9 | 5.5 | 21.9 |
| Compact tables | It looks at the newest 32, and four times as deep in every fourth round. | 15.9 | 24.1 | 30.2 | 133.1 |
| Index keys | It looks at old files only when a large run has joined them. | 0.2 | 0.4 | 0.4 | 38.2 |
| All duties | | 26 | 37 | 44 | 199 |

What is left grows with the logarithm. A term's first round looks at every file, and is not in these means. The price is that an old, mostly deleted file of a table with 130,000 is noticed within 11 hours, not 20 minutes.

A query node merged every file's statistics again for the first selective query after each version. Its tree's nodes now end at files chosen by hash, so that they outlast versions with their statistics.
That query's pruning took 0.4 ms at 13,000 files and 13 ms at 130,000, and now takes 0.06 and 0.1 ms.

## A node's start

The starts above had no store delay, and came soon after a checkpoint. Checkpoints were spaced by their size, so a large state could be followed by thousands of entries, which were fetched in slowly widening waves.
Now they are fetched 256 at a time, and a checkpoint comes after 1,024 at most. For an idle mirror of 20 TB that is 330 MB every 17 minutes.

Loading the state at the worst moment, with S3's delay for each request but none for its bytes. Single runs on a shared machine, with 360,000 feed files in all but the first.

| tables | target files | at `b97b977` | at `e6cf082` | all duties of a round, without delays |
|---|---|---|---|---|
| 60 | 400 | 1.1 s | 0.4 s | 16 ms |
| 60 | 40,000 (2 TB) | 15.1 s | 2.3 s | 20 ms |
| 60 | 400,000 (20 TB) | 25.8 s | 2.6 s | 24 ms |
| 1,000 | 400,000 | 26.5 s | 3.3 s | 321 ms |

These rounds change only recent rows. [Updates of any age](key-lookup.md#updates-of-any-age-in-a-large-table) cost far more.
`ApplyTest` runs a week of rounds, 60,480 batches, and checks that a start then makes about as many requests as in the first hours. Capture holds no state of the tables, so a batch cannot depend on their size.

**The miss:** a node's start and its heap still grow with the number of files, and a checkpoint with them. So does a query node's background work on each version; building the tree alone takes 28 ms for 130,000 files.
The log's own age costs nothing, since entries behind the checkpoint are deleted, and the feed's older files have since [moved into pages](feed-pages.md).

## Data or uptime

Over 30 minutes, while a table grew from 10M to 94M rows, apply's process grew from 1.2 to 2.0 GB and the objects from 769 to 933. To tell the causes apart, `ApplyTest` updates a table of fixed size for 600 rounds.

- **Memory followed uptime.** The key cache kept the keys of replaced files until it reached a quarter of the heap: 2.1 MB after 100 rounds and 12.6 MB after 600. A sweep now drops them whenever the cache has grown by half, and it peaks at 0.15 MB.
- **Objects follow the data, apart from floor markers.** Without them the peak was 153 in the first 100 rounds and in the rest. At that run's retention of 30 s, markers explain up to 110 of its 164.

Markers cannot be deleted while a reader proves the floor with one GET. An absent key may have been deleted, and a present one may have been created again by a late request. Only a listing is safe, at twelve times the price for every head check.

## What is left to leak

- Floor markers and requests to pause are never deleted. Floors rise once in each `tables.retention`, which is about 200 small objects a day by default.
- An upload of capture's that lands after its batch was cleaned up stays until capture's next epoch.
- One small file in use keeps its whole pack, which is at most 5 MB.
