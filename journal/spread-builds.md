# Building runs on all apply nodes

[One pass](one-pass-builds.md) has since replaced these two.

**Problem.** Only the committer built [tenant runs](tenant-runs.md). A thread sorted a million rows, and a job merged 48 such loads. So 18 billion line items would have given 400 runs after 75 minutes,
and six only after two more passes. A large table's index also held only the columns seen so far, and was built again for each new one.

## The roofline

Eight nodes have 64 cores and receive 2.4 GB/s. Fifteen minutes allow 2.9 µs for each of 20 billion rows. A row takes 14 bytes in the table and 17 in a run, so one pass through the store takes two minutes, and two passes fit.
One pass cannot end in few runs, since all heaps together hold under a hundredth of the rows. So the question was how to get from 1 to 3,000 million rows in two.

| design | | why not |
|---|---|---|
| Post the old jobs as they were. | Four passes. | Reasoned: 4 µs a row. |
| Keep loads of one thread, and shuffle them by ranges. | 3,000 pieces for a run. | Reasoned: a merge holds a page of each, and reads 30 kB at a time. Nothing is usable until a run is whole, and a new committer loses all pieces. |
| Each node builds its own run, and spills to its disk. | No second pass through the store. | Reasoned: an eighth is 40 GB, and the disks have 24. A dead node loses minutes. |
| **All threads of a node sort one load, which is published. Up to 256 are merged by ranges.** | Two passes. | Chosen. |

The first pass writes ordinary runs, so queries use them, a new committer keeps them, and upkeep is the same two steps at another size. The price is that the store holds them until their retention ends.

## What a row costs

One thread, Kestrel's line items, loads of 13.5M rows, on a busy machine. Shipments cost the same for each row.

| | ns of CPU | where it goes |
|---|---|---|
| Sorting files into a run | 790 | Of both steps: Zstandard 23%, gathering ranges from the blocks 24%, dictionaries and encoding 26%, decoding 8%, labels 3%. |
| Merging two runs | 220 | Mostly the pages that are opened. Copying the others is about a tenth. |

With all eight virtual cores of a node busy, and the parents and the store's work counted, it is 2.1 µs. We did not find out how much of that is cores that share their hardware.
The old code was run beside it, and gave no figure: the benchmark waits for three runs at most, and by arithmetic the old code stops at four.

**Copying pages unopened.** A page that one tenant fills at least half keeps all its chunks but that of `_file`. Under Zipf 1.1 that is about 70% of the rows. It gives up the order among one tenant's pages, which no reader used.
A page is opened if a quarter of its rows are deleted, or if it holds anything of a removed file or dropped column, which must leave the bucket.
The first version wrote an unsorted page when it opened such overlapping pages, and the next merge failed for ever. Only a run at the peak showed it, since it takes three merges and an order column. `DividedMergesTest` now has both.

| tried, and not kept | sort | merge |
|---|---|---|
| As it is, twice | 773 to 820 | 212, 225 |
| No compression for seven pages after one that did not shrink | 752, 775 | 208 |
| Gathering ranges four times as large | 739, 762 | 239 |
| A quarter as large | 838, 895 | 209 |

One dictionary for a whole load would save about 15%, by the profile. It was not built.

## Fewer rewrites

Counted in a model of equal rounds, for an hour of them. A run merges with all smaller ones once it is at most so many times their size.

| factor | writes of a row | runs: mean, most |
|---|---|---|
| **1.25** | 5.9 | 3.7, 7 |
| 1.25, and three runs at least | 5.4 | 3.9, 7 |
| 0.6 | 4.7 | 4.7, 9 |
| 0.4 | 4.4 | 5.4, 11 |

A rewrite now costs 0.14 cores at the peak, and a run costs every cold tenant a request. So the rule stayed. [The measured upkeep](#a-first-build-and-its-upkeep) is the difference between phases with and without runs.
With 90% amendments most of it follows from compaction, whose node indexes its output before that is published. A large output arrives as several runs, which is the likely cause of the peak of 18. Runs that name its inputs stay until half of their entries are dead.

## Labels

A load's parents are sought by their exact keys, where these are integers, so a file of old amended rows no longer matches every parent file. Apply logs a load that lacks 100 parents, and logged none in the first builds of lived-in histories of 75M and of two billion rows.
A merge no longer labels anew, which would mean reading the files. So a run records when its oldest labels were found: the purge goes by that, and readers skip the links for parents that have not changed since.
A compaction's output can hold children whose parent was deleted while it ran. Those lie under no tenant, and are deleted rows already.

## Jobs

Compactions and runs share one board. A job's patience used to follow from its size, which would leave a round's files uncovered for minutes after a node died. Nodes now beat every 4 s, and 12 s of silence end a job.
About as many jobs wait on the board as are running, so new files wait for one job's time, however long the backlog. A job names only files and a version, and its node takes the rest from its own state.

## Choosing

Holding all narrow columns of every large table would make five panels pay for columns that they never read. So a large index starts narrow, and becomes whole at the first query that needs another column. The narrow one then gets no further work on history.
At two billion rows that took under three seconds. A node's first seconds also asked for an index on `sku`, before it had seen enough tenants to know a mere filter. So searches for few values must now last a minute on a large table.

## At a tenth

One run, on four apply nodes of 8 cores, beside queries that flooded the store. Shipments were covered after 32 s and invoices after 42. The 1.8 billion line items followed at 14 to 17M rows a second, with 3 to 5.7 of each node's cores busy,
and were covered after 166 s by 124 runs of 32 GB. Their merge into one run of 29 GB ended after 316 s at most. Six of its jobs failed while the store had no leader, and were done again.

The merge waited for the store, which could serve about 8,000 requests a second. Each thread read half a megabyte of each input. A job's threads now share requests of up to 4 MB, which by arithmetic is a quarter as many in all,
and a node keeps at most 32 reads and 4 uploads open. Neither change was in that run.

## A first build and its upkeep

| `TenantRunsBenchmark 16 NODES 150 120 PERCENT`, once, with 8 virtual AMD EPYC cores a node | 1 node, 33% amendments | 2 nodes, 90% |
|---|---|---|
| First build of 160 million order lines, and their orders | 83 s | 38 s |
| For each line | 2.1 µs of CPU, 33 bytes written | 2.3 µs, 33 bytes |
| Upkeep at 550,000 lines a second, for two minutes | 1.4 cores, 38 MB/s, 3 objects a second | 2.4 cores, 29 MB/s, 4 objects a second |
| Runs meanwhile: mean, most | 3, 7 | 7, 18 |
