# The portal at full size, on pages

## The questions

One machine cannot answer these, since [the model](where-the-time-goes.md#what-the-model-does-not-show) has a 37th of the commits, no large tenants and no network.

1. **On 102 cores, with a twentieth of the rows:** do three source machines take 25,000 commits a second, and if not, what stops them? What does it cost a query node to follow all of them? Do `up` and `bench` work across machines?
2. **At full size:** how long do the first indexes and the warming take? At which load do tenants miss the gate, beside the peak's writes, analysts and the largest tenants, and what do they then wait for?

## A twentieth, on 102 cores

`kestrel:1B:7` on 23 virtual AMD EPYC machines (family 25): three each for the source and for queries, two each for apply and the load, and 13 for the store. Hosts took a quarter of the query nodes' cores, and up to 65% of one's.
An idle `SELECT 1` took 6 ms on the best of them and 18 on the worst. Each row is one run, at 25,000 offered commits a second. Times are in ms.

| build | tenants' queries a second, and analyses | p50, p99 | the slowest 1% waited for |
|---|---|---|---|
| `552e036d` | 375, and 2 | 50, 232 | an owner 42%, their position 34% |
| | 2,000, and 2 | **18% failed** | the store 64%. One node's fetches stalled, and the others' connections filled up waiting for it. |
| `657e5fb3`, with one scheduler | 1,000, and none | 27, 128 | their position 49%, an owner 47% |
| | 3,750, and none | 32, 191 | an owner 51%, their position 38% |

It showed what the model hides. Following all commits took a fifth of each node's samples, for the tail and for masks. Shapes took another tenth, and 1.4 GB, for 69 answers. Each node fetched 45 to 80 MB/s with all its pages in place.
And a wait that timed out filled in a stack trace, which was 5% of a node.

**The source** took 26,400 commits a second at most, with 5% stolen and a follower capturing, and 20,400 once its hosts took 13%. So its machines must be chosen. Its leader's profile is flat.
From a cold start it took 3,700, 9,300 and 13,200 a second in its first three spells of 5 s, and the queue of 15 s that this left never went. The benchmark's commits now rise over the first half of the warm-up, as its queries do.
That halves the rows of those 30 s, and hides how a cold source meets the peak, which `bench failure` still shows.

## The full size

**No step passed the gate of 100 ms.** The cluster no longer collapses at 2,500 queries a second, but it answers 5,600 to 8,400 at most, and large queries fail once it is busy.

| | |
|---|---|
| Data | `kestrel:20B:7`, 299 GB, written in 8 minutes. Indexes: invoices 24 GB, shipments 22, line items 235, and 14 for tracking codes. Templates' seed 20270110. |
| Machines | Virtual AMD EPYCs (family 25), 370 cores at first and 282 at the end, for 84 minutes. With 8 cores: 8 query, 12 apply (5 or 6 under traffic), 3 source and 3 for the load. The store had 3 voters of 6 cores and 112 nodes of one. A round trip takes 3 ms. |
| Stolen time | We started four spare machines, dropped the four slowest, and later moved one source and two query nodes to machines that lost less. Hosts still took 7 to 18% of the query nodes' cores, and up to half of one's. Which one changed within minutes. |
| Settings | Defaults, but `query.disk_cache = 20GB`, `tables.retention = 2m` and `changes.retention = 1m`. Training and run 1 had `query.maintained_memory = 0`. Half of run 2's nodes tried other options of the collector. |
| Method | One training, then three runs from a copy of the store and source as it left them. Runs 2 and 3 began with empty query and apply nodes. Steps lasted 30 to 40 s, and each figure is one of them. |
| Answers | Runs 2 and 3: PostgreSQL agreed with all 309 and 329 sampled answers of small tenants, and `verify` and the totals passed. Run 1's check of totals was refused as overload, and its answers were not checked. **No analyst's or large tenant's answer was checked independently.** |

### Before the traffic

| phase | took | limit | half, 90%, last done, s | machines: computing, disk, stolen, idle | why |
|---|---|---|---|---|---|
| First indexes, `4a9955d7` | **14.5 min**, from 26 | 1.6 min | 814, 845, 863 | 36%, 0, 9%, **54%** | Waiting for uploads. |
| Warming, from empty nodes | **over 150 s** | 60 s | None had ended when the training did | 37%, 1%, 17%, 45% | Each fetched 112 MB/s, or 85 beside analysts. |

An apply node sent 30 to 60 MB/s. In two nodes' thread dumps its four uploads were nearly always open, with others queued: a store node of one core takes about 9 MB/s of one. A node now keeps eight open, **which is not measured**.
The history's writers got 700 MB/s from this store, with many of its cores full, so it cannot take these indexes in under 7 minutes. The tables are also built one after another, and a share shows nothing until it ends, after four minutes.
Until the first two were covered, nearly all tenants' queries failed, and a tenth to a quarter did until the end.

The committer loses its place once in every run, because `bench` takes the version log to publish the history. That was the earlier run's "no fault".

### Under traffic

The limit is a p50 of 7 ms and a p99 of about 15, on 0.55 ms of a core for each query. "Cores" are those of the eight query nodes' processes, of 64.

| run | offered | answered | p50, p99 | failed | analysts: p50, failed | 100 largest: failed | cores | machines: computing, disk, stolen, idle | commits a second, p99 |
|---|---|---|---|---|---|---|---|---|---|
| 1, `a3735629` | 1,000 | 1,004 | 31, 564 | 0.1% | 63% | 4 of 9 | 33 | 59, 1, 13, 28 | 24,993, 127 |
| | 2,500 | 2,459 | 35 | 2.5% | 85% | 52% | 36 | 66, 2, 14, 18 | 23,311, 2,802 |
| | 5,000 | 4,742 | 35 | 5.1% | 95% | 81% | 39 | 75, 2, 7, 16 | 25,175, 2,644 |
| | 10,000 | 6,709 | 3,287 | 33% | 98% | | 39 | 73, 1, 10, 16 | 24,311, 3,559 |
| | 15,000 | 3,397 | | 77% | 97% | | 37 | 68, 1, 14, 17 | 24,870, 4,608 |
| 2, `4732a01d`, next to no analysts | 2,500 | 2,458 | 27, 305 | 0 | | 21% | 28 | 54, 0, 8, 37 | 15,119, 61 s |
| | 5,000 | 4,845 | 42 | 1.5% | | 76% | 36 | 69, 2, 10, 19 | 13,811, 43 s |
| | 10,000 | 8,381 | 4,624 | 16% | | 91% | 38 | 71, 1, 10, 18 | 10,068, 61 s |
| 3, `a420a2b4` | 1,000 | 1,008 | 41, 502 | under 0.1% | 1,291, 10% | 39% | 32 | 58, 2, 17, 24 | 21,331, 14 s |
| | 2,500 | 2,383 | 60 | 1.8% | 93% | 82% | 37 | 66, 2, 18, 14 | 21,918, 20 s |
| | 5,000 | 4,494 | 497 | 9.9% | 97% | 96% | 37 | 69, 3, 15, 13 | 21,634, 23 s |
| | 10,000 | 5,634 | 9,945 | 43% | 98% | 98% | 39 | 71, 2, 13, 13 | 23,326, 26 s |

"Answered" counts queries by when they were due, so it includes late ones; in run 2's last step about 6,700 ended each second. **Run 3 served tenants worse than run 1.** Its nodes were still warming and lost more to their hosts, so we cannot say whether the code between them did harm.
After the overload, run 3 took about 25 s to work off its clients' queues. Staleness had a p99 of 2.3 to 4.9 s, and twice about 10.

**The source missed its gate in every step.** Its leader used 71 to 87% of a good machine for 21,000 to 25,000 commits, and in run 2 it sat on one that lost 57%.

### Who is slow

The slowest 1% waited for their owner, by 84 to 93%, which says nothing: an owner does not report what it waited for. The log of queries says more.

| run 3 at 1,000 a second, by the tenant's rank | share of queries | p50 | p99 |
|---|---|---|---|
| 100 to 300 | 0.3% | 796 | over 10,000 |
| to 1,000 | 0.8% | 194 | 4,938 |
| to 3,000 | 2% | 120 | 1,995 |
| to 10,000 | 6% | 57 | 649 |
| the rest | 90% | 40 | 365 |

On the idle cluster, a query of rank 970 took 90 to 500 ms at first and then 13 to 23, and one of rank 198 took 170 to 800 and then 11 to 62.

| what stands in the way | the measurement | to try |
|---|---|---|
| **Large work takes half of the machines, and mostly ends in a time-out.** | 32 cores at 1,000 queries a second, where the study allowed 9 for it. 28 at 2,500 without analysts. A query is never refused for being unable to finish. | Refuse those at once. Cap large work's share of cores and link. |
| **The ranks below about 450 do not fit the disks,** by arithmetic. They are a third of a percent of the queries, beside the 100 largest. | Nodes fetch 50 to 85 MB/s without pause, and the store's client is 10 to 14% of their samples. | Keep only the columns that are read. Second owners' copies take a quarter of the disk. |
| **Masks and the tail cost far more than in the model.** | Analysts' p90 was 1 to 2 s in run 3's training, and 10 s once commits came. Opening a tenant's scans is 10 to 16% of samples, over 24 runs of line items and 14 of each other table. | Masks that stay with the pieces; fewer runs. |
| **A key join holds and hashes one side.** | Idle, on all nodes: 22M rows of one table take 36 to 58 ms, and 14M shipments with their invoices 1,050 to 1,330. | A merge join. |
| **A small query crosses many threads on busy, stolen cores.** | The smallest tenants' median is 26 to 40 ms, where rank 970 took 13 when idle. Queries queue while 13 to 19% of the cores are idle. | Fewer hand-offs; leave a core to the tunnel and to small queries. |
| **Clients' pools fill with slow queries.** | Above 5,000 a second the median is seconds, while a small query spends 70 to 130 ms on its connection. | Refuse sooner. |
| Pauses | 2 to 3.4% of the time, and up to 160 ms. | |

### What the runs found, and what was changed between them

- **Every windowed join on a key read all history.** Shipments of 15 minutes with their invoices took 15 s on the idle cluster, and a fifth of all samples under load. No smaller run shows it, since [it began at 268M keys](pieces.md). Run 3 has the fix: that join took 1.0 s, and one by `updated_at` went from 15 s to 0.33.
- Small tenants were refused while large queries held the cores, and threads that waited for a join's held side kept their places. Both were changed for run 3, which shows no gain from it.
- With an eden of at least a fifth of the heap, two nodes paused for 2.1 and 2.6 s in all, and four others for 4.0 to 5.2. That is now the default.
- The first lookup by key on a fresh node takes about 10 s. The cause is not known.

**The model misled us again.** It predicted a p99 of 187 ms at 10,000 a second. It leaves out the 99 largest tenants, and its analysts read a 37th of the peak, and those two are what fills the cluster.
