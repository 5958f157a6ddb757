# Where the time goes

**At 20 billion rows, 0.5.1 does not do the main job.** It missed the p99 of 100 ms at every load, failed 7% of queries at a tenth of the target's 10,000 a second, and collapsed at a quarter.
[The portal at full size](portal-at-full-size.md) has the later runs. This page has that run, a model of it on one machine, and what the model shows of packed pages. Each figure is one run. Times are in ms unless they say otherwise, and a failed query counts as 10 s.

## 0.5.1 at full size

| | |
|---|---|
| Build and data | `e2e6dc60`, with `bench portal` changed only to go in steps. `kestrel:20B:7`, 299 GB. Its tenants' indexes took 20.6, 21 and 294 GB. Templates' seed 20270110. |
| Machines | 154 virtual AMD EPYC (family 25) with 344 cores, for 67 minutes. With 8 cores and 32 GB: 8 query, 12 apply, 3 source, and 2 for the load. The store had 3 voters of 6 cores, and 126 nodes of one. |
| Their limits | 24 GB of disk each. A round trip takes 3 ms, through tunnels that use the nodes' cores. Hosts took a tenth of the query nodes' cores, and up to half of one apply node's and of the writers'. |
| Settings | Defaults, but `query.disk_cache = 20GB`, and both retentions at a minute. Two query nodes set themselves aside for analyses, so six owned tenants. |
| Answers | Only 40 tenants' answers were sampled, since so few queries succeeded. All were right. `verify`, the totals and the analyses were not checked. |

"Machines" is the mean share of their cores. For requests, those are the six owners.

| phase | took | limit | half, 90%, last | machines: computing, disk, stolen, idle | why the last were last |
|---|---|---|---|---|---|
| First indexes, on 12 apply nodes | **26 min** | 1.6 min | Not taken by node. Shipments and invoices were covered after 2.5 min, line items after 24. | 35%, 0, 8%, **57%** | Waiting. Links carried 44 MB/s of about 300. |
| Loading tenants | **Never finished** | 60 s | Owners first stopped after 182, 389 and 389 s | 70%, 7%, 9%, 14% | More work than room: 144 GB for six disks of 21. |
| 200 queries/s and 5 analyses, no writes | p50 85, **p99 8,500**; 0.9% failed | p50 7, p99 under 50 | | 66%, 2%, 10%, 21% | Tenants that were not loaded. |
| 1,000/s, and writes from here on | p50 180, **7% failed** | the same | | 77%, 3%, 10%, 11% | Queues behind those loads. |
| 2,500/s | **89% failed** | the same | | 76%, 8%, 8%, 9% | Collapse. |
| 5,000 and 10,000/s | **43 and 8 were answered a second** | the same | | 85%, 3%, 5%, 7% | |
| 2,500/s again, without analyses | **20 were answered a second** | | | 86%, 1%, 4%, 10% | It did not recover. |

| others | without writes | at 1,000 queries/s | limit |
|---|---|---|---|
| Analysts | p50 149, p90 5,400, 8% failed | p50 1,600, 34% failed | p50 20, p90 90 |
| The 100 largest tenants | p50 6,400, 36% failed (of 36) | 53% failed (of 72) | p50 20, p90 140 |

**How the limits are counted.** Indexes: 300 GB in and 336 GB out, over twelve links of 300 MB/s each way. Loading: 144 GB over eight links. A small tenant: two round trips, and about 17,000 rows at 8 ns beside a fixed 0.4 ms, which is 0.55 ms of a core.
Its p99 is a tenant of about 300,000 rows that is read from local disk. The large queries' limits are their rows at a prototype's speed, on all nodes.

| an owner at 1,000 queries/s, which is about 170 for each | |
|---|---|
| Its 141 open queries, from 37 dumps of two nodes | 11 run. 62 wait for admission, 40 for another owner, 16 for a slice that another query loads, and about 9 for the store or disk. Under one waits for its position. |
| Processor samples in Java, on one node | `scan` 42%, `table` 31%, `objects` 15%, and the executor 2%. |
| Heap | 19 GB, of which 10.7 are live, and 2.2 are tenants' rows. |
| Garbage | 0.7 to 1.8 GB/s. Pauses take 5 to 8% of the time, and last up to 150 ms. |
| From the store | 43 to 100 MB/s, in 400 to 1,000 requests a second. Nearly as much is written to its disk. |

The mirror also began a second index of all line items, by `sku`, which nothing needed, so the run cannot say how much of the collapse that caused. The committer lost its place once with no fault. [The source](source-headroom.md) took only 13,000 to 20,000 commits a second.

## The model

Nobody can work against 154 machines, and a smaller history makes every tenant small. So [the model](../docs/reference/benchmark.md#the-model) keeps every Nth tenant whole. The 100 largest are 58% of the rows, and there were three ways to treat them:

| option | rows at N = 16 | |
|---|---|---|
| Every 16th of all, from the 16th | 820M | The largest would have 128M rows on half a node, where the cluster deals it over eight. |
| All 100 at a sixteenth of their size | 1,250M | The truest, since that is a node's share of them. It needs 50 GB of disk, which we did not have. |
| **Begin at the 100th** | 540M | Chosen. Large tenants' queries are all but missing, and an analyst reads 43% of what this share of the cluster would. |

All runs below used `--model 16 --seed 7 --templates-seed 20270110` on 8 of an Intel Xeon's 32 virtual cores. Builds and tests kept the other 24 busy, and shared its disk and its last cache.
Loads are in the full size's terms, so 10,000 is 625 queries a second, beside 674 commits and 5 analyses.

### 0.5.1's read path

The build was main just before packed pages. It had 0.5.1's slices, and no longer asked for the index by `sku`. The disk cache was 7.9 GB for 9.2 GB of indexes, as at full size. Steps lasted 45 s, and all 277 checked answers were right.

| load | full size | one node: p50, p99, failed | its cores of 4 | its slowest 1% waited for | two nodes: answered, failed |
|---|---|---|---|---|---|
| 200 | 85, 8,500, 0.9% | 19, **1,200**, 0 | 1.6 | store 96% | |
| 1,000 | 180, 7% failed | 13, **370**, 0 | 1.5 | store 77%, computing 17% | 43 of 62, **36%** |
| 2,500 | 89% failed | 10, **430**, 0 | 2.3 | store 62%, admission 19% | 39 of 156, **75%** |
| 5,000 | 43 answers a second | 8, **300**, 0 | 2.9 | admission 36%, store 34% | 20 of 312, **93%** |
| 10,000 | 8 answers a second | 1,800, **22% failed** | 3.9 | admission 60%, store 14% | |
| 2,500 again | 20 answers a second | 4, **1,100**, 0, with a pause for our histogram | 1.7 | computing 43% | 24 of 156, **84%** |

One node misses the gate at every load for the full size's reason. At 10,000 it fetches 71 MB/s, makes 1.4 GB/s of garbage and pauses for 6.6% of the time, as an owner did there.
**But it breaks at four times the load, and it recovers.** Six owners with a tenth stolen explain a factor of 1.5.

Two nodes of 2 cores, with five times the commits offered, collapse as the full size did: at the same loads, for good, and waiting for admission and then, by 32 to 62%, for each other.
That run proves less than it seems to. It changed several things at once: owners, loading ahead, the commits, and Shenandoah, which two nodes get. The nodes were still cold, and the other four cores were full too, so only 1,330 commits a second got through. Its answers were not checked.

### What the model does not show

- **Other nodes' tenants.** Every node follows all 25,000 commits a second, and keeps the descriptions and deletes of all files. The model has a 37th of those.
- **Large tenants,** and analyses that are spread over nodes.
- **Owners,** unless it is given two nodes. Seven of eight queries take that hop at full size.
- **The network and the disk.** Loopback has no delay, and the system's cache holds the node's whole disk cache, where a real node has memory for half.
- **A small model flatters.** At N = 128 the node still gets 2 cores, which is four times its share.

### The heap

We guessed that the 8.5 GB which were not tenants' rows were descriptions of files, outside every budget. They are mostly the memory cache, which is 40% of the heap and always fills.

| live, in GB | heap | in all | memory cache | of that, slices | shapes | the rest |
|---|---|---|---|---|---|---|
| 0.5.1 at full size | 19 | 10.7 | at most 7.6 | 2.2 | not read | at least 3.1 with the shapes |
| Slices, one node | 9.5 | 4.38 | 4.08 | 0.70 | 0.12 | 0.18 |
| Slices, one of two nodes | 4.75 | 2.27 | 2.02 | 0.18 | 0.11 | 0.14 |
| Packed pages | 9.5 | 3.59 | 3.36 | | 0.18 | 0.05 |
| Packed pages, without analysts | 9.5 | 0.54 | 0.44 | | | 0.10 |

Arrays are 95% of the first histogram: 3.3 GB of bytes, 0.46 of integers and 0.43 of longs. No class of objects passes 20 MB. The last two rows show who fills the cache: analysts' scans, with what they read of the tables' Parquet files.
An attempt to sample live objects by their allocating stack kept too few samples to tell more.

Of the full size's other 3.1 GB we have only arithmetic. Shapes may take 3.8 GB and open queries 2.9. Three things grow with the whole mirror, so the model understates them 37 times:
files' descriptions (small), their deletes (about 170 MB, in a cache of their own), and pending changes (the model's tail had 17 MB, so about 600).

## Packed pages

The first build that read pages was `53bcde44`, merged with the main of that hour. Steps lasted 30 s, or 25 without analysts. All pages fitted the disk cache, at 8.1 of 10 GB.

| load | p50, p99, failed | cores of 4 | the slowest 1% waited for | without analysts | cores |
|---|---|---|---|---|---|
| 1,000 | 3.9, 33, 0 | 1.4 | computing 54% | | |
| 5,000 | 5.0, **233**, 0 | 2.8 | admission 48%, computing 29% | | |
| 10,000 | 9.4, **1.2% failed** | 3.7 | admission 75% | 4.8, **316**, 0 | 3.0 |
| 20,000 | **26% failed**; 940 answers a second | 4.0 | admission 70% | 7.3, **785**, 0.5% | 3.6 |
| 40,000, or 30,000 without analysts | 740 answers a second | 4.0 | admission 66% | 1,300 answers a second | 4.0 |

The store is gone from the tail, and the node is now simply busy: **2.9 ms of a core for a query, against a limit of 0.55.** The run without analysts had all 313 checked answers right. The other was stopped before its check.

| of all samples, without analysts | |
|---|---|
| Masks: a binary search in a file's deletes for each shipment | 16% |
| The executor | about 14% |
| DuckDB and feeding it, for the largest tenants | 11% |
| Unpacking pages, and reading them from the node's files | 13% |
| Matching children to their parents' keys; the tail | 4.5% each |
| The compiler, two minutes after the start | 7% |

Analysts took about a core at any load. Pages left the tables' files only 2 GB of the disk cache, so the node fetched 80 MB/s for them, which was 13% of its samples.
The first indexes covered all rows after 186 s on one apply node, where slices' had taken 405 s on three, beside other work.

**A wrong history.** The first model's apply then rewrote the tables for eight minutes, and both read paths' indexes with them. The history's plan had sized files by all their rows, and compaction goes by live ones.
At the full size's density that makes no difference, but the model's files fell just under the size that is left alone.

### With quicker masks, keys and groups

`e06a31a6` also streams groupings, and sizes its disk cache by the room that pages leave. Steps lasted 25 s, beside analysts. All 281 checked answers were right, and `verify` and the totals passed. A bug in percentiles, since mended, failed 0.2% of the queries in every step.

| phase | took | limit | cores: computing, disk, stolen, idle | why |
|---|---|---|---|---|
| First indexes, on one apply node | 145 s, with no merge | 8.4 GB over a link of 300 MB/s: 28 s | 85%, 1%, 0, 14% | Computing. Apply had 3.7 cores, and queries without an index took 2. |
| Warming after them | 28 s, for 4.6 GB | 15 s | 50%, 1%, 0, 49% | |
| 1,000 | p50 3.7, p99 50 | p50 0.55 and p99 about 15, without round trips | 38%, 0, 0, 62% | Computing 54%, admission 22%, a core 17% |
| 5,000 | 3.5, 87 | the same | 52%, 0, 0, 47% | Computing 36%, admission 36%, a core 24% |
| 10,000 | 4.1, **187** | the same | 75%, 0, 0, 24% | Admission 56%, computing 29% |
| 20,000 | **2.8% failed**; 1,213 answers a second | | 94%, 0, 0, 6% | Admission 85% |

At 10,000, analysts had a median of 30 ms and a p90 of 191. From 1,000 to 10,000 each further query cost **2.9 ms**, and from there 1.5, by when the compiler had done more. Pauses still last up to 68 ms.
Masks are now 8% of the samples, and no method has over 3%. The slowest queries wait for admission while a quarter of the cores is idle, so the order of work matters as much as its cost.

With less cache, at `466d9208`, from an empty node. These two runs were stopped before their checks of answers.

| `--cached` | load | p50, p99 | CPU for each answer, and with full caches | the slowest 1% waited for |
|---|---|---|---|---|
| 0.5 | 1,000 | 6.0, **117** | 21; 17 | store 76% |
| | 5,000 | 4.1, **189** | 7.2; 6.1 | admission 39%, store 29% |
| | 10,000 | 5.4, **366** | 5.8; 4.6 | admission 64%, store 18% |
| 0.125 | 1,000 | 13, **465** | 37; 17 | store 94% |
| | 3,300 | 7.4, **155** | 9.3 | store 59%, admission 23% |

No tenant's query failed in those steps, but the aim of under 1% over 100 ms is missed in all. Steps this short hold 1,400 to 16,000 queries, so a p99 can rest on two pages.
