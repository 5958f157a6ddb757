# Apply adopts compacted change files

## The problem

At the peak, apply and compaction have about two cores for 612,000 rows/s, and every byte that they write is stored three times.
As first designed, a row was encoded three times before any target compaction: by capture, by change-log compaction and by apply.

## The choice

Change-log compaction merges each interval's segments into large files of the same two kinds. Apply then adds those very files to the table, with their deletes and superseded rows masked,
and only looks up keys. So a row is encoded twice, the feed and the table share their bytes, and query nodes keep what they have cached. A paused mirror still compacts, and resuming costs lookups alone.

The price is that target files carry four change columns, and a file of updates spans the whole key range. Target compaction removes both later.

Memory is bounded by the merge, not by the round. A merge holds one row group of each input, each file says how large its largest group is when decoded, and a pass takes as many inputs as fit a twelfth of the heap.
A giant transaction is only more passes. Small files of all tables share packs, so a round makes a few objects however many tables there are.

Both were built. Commit `8287f88` writes each change file's surviving rows again, as target files of their own. `DrainBenchmark` below ran them alternately,
on 24M rows with four cores of a shared machine:

| | million rows/s | CPU-s per million rows | MB written per million | requests per million |
|---|---|---|---|---|
| **adopt** | 3.08, 3.30, 2.02 | 0.81, 0.81, 0.76 | 13.8 | 23 to 25 |
| rewrite | 2.04, 1.80, 1.64 | 1.03, 1.10, 1.09 | 23.9 | 29 to 30 |

Rewritten target files are 27% smaller, but the feed keeps the change files anyway. The effect on queries was not measured.

## Figures

`DrainBenchmark` in apply's tests runs a real node over a store on disk with S3's median delays. Rows have eleven columns. The JVM saw six cores. CPU is the whole process's, from a cold JVM.
Single runs on a shared 32-core AMD EPYC at a load of about 40.

| backlog | keys | heap | rows/s | CPU-s per million rows | MB written per million |
|---|---|---|---|---|---|
| 48M rows in batches, 35% updates | ascending | 6 GB | 3.5M | 0.72 | 13.8 |
| the same | UUID | 1 GB | 2.7M | 0.88 | 14.7 |
| one transaction that loads 50M rows | ascending | 1 GB | 5.7M | 0.44 | 13.1 |
| one that updates them all, on a cold node | ascending | 1 GB | 4.1M | 0.51 | 13.2 |
| the load | UUID | 1 GB | 4.1M | 0.68 | 14.5 |
| the update | UUID | 1 GB | 2.3M | 1.04 | 19.9 |

Four times the peak is 2.45M rows/s, which one node exceeds. Passes and [rounds](draining-a-backlog.md) run in parallel, within a table as well as across tables, so apply's work is not spread over nodes, apart from target compaction.

On the real cluster, `tidewater bench --rate 6000 --start-rows 3M` for 60 s, with the machine's load near 100, gave these for both apply nodes together. Every answer was right.

| variant | rows/s | apply's cores | objects a second, all roles |
|---|---|---|---|
| `uuid_keys` | 124,000 | 0.38 | 9.5 |
| `spread` | 147,000 | 0.39 | 9.4 |
| 1,000 tables | 147,000 | 0.49 | 9.6 |

In each, about two thirds of the committer's samples were in merging segments, mostly encoding them. Key lookup was not among the forty hottest methods.

## Target compaction

Only neighbours in commit time merge, eight of like size at a time, and inserted rows stay apart from updated ones. Large files merge only if their key ranges overlap, so those of ascending inserts are never rewritten.
A merged run must be as old as it is long, so a query for the last ten seconds never reads minutes. We first measured that age from when rows were applied. After a pause all pending files were then equally old,
so the newest could merge at once. It is now measured from commit times.

**Deletes are carried by key, not by a row map.** The design had the job record where each row went. For eight interleaved inputs that is about a byte a row, held by the job and sent to the committer,
so it would have capped a job's size. But the live rows of a table have distinct keys. The committer takes the keys of the rows that were deleted meanwhile, and finds them in the output as apply would.
It then checks that the output has exactly as many live rows as the inputs have now. The row map was reasoned about and not built.

Adoption and apply take turns, and neither is redone because of the other, so hot files cannot starve compaction.

## What failed

- Three merges of 64 MB values at once exhausted a 640 MB heap, and would have done so again after each restart. Such merges now run one at a time, and 640 MB is enough.
- Compaction wrote a new column's default into older deletes, which changed the feed. The simulation found it.
