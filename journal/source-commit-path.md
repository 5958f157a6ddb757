# The source's commit path

## The problem

25,000 commits a second of 25 rows each, with a p99 under 100 ms, in about 7 cores, on a disk shared with three store replicas. The runs here held the rate on one node, barely, and missed both other targets. [Later ones](holding-the-peak.md) found causes outside the source.

## The design

Connections lock and encode their own rows. One thread gathers commits into a log entry and compresses it in blocks of 96 KB. Locks are held until an entry is applied, so no two records in it touch
the same row, and its blocks are written to RocksDB in parallel, with no write-ahead log. Each entry ends with one snapshot, which all statements share. A row that is locked while that snapshot is still the
newest needs no second read. Bound statements are shared too: the benchmark's connections would otherwise hold millions of copies of the same expressions.

## CPU

One node with capture, the benchmark's writers at 25,000 commits/s over 390 connections, and a store in memory. Single runs on a shared 32-core AMD EPYC; the steps were not measured one by one.

| version | cores | what the profile showed |
|---|---|---|
| First (`d6f84c4`) | 11.3 to 13 | RocksDB reads 20%, waking and parking threads 15%, socket writes 10% |
| Bloom filters on the key's first 8 bytes; entries held up to 4 ms when many connections commit; 10 carrier threads | 9.2 to 10.5 | Seeks 12% to 7%, wake-ups 9% to 4%. Megabyte arrays started two marking cycles a second |
| A ceiling above each table's keys, so ascending inserts read nothing; larger heap regions (`22eef8d`) | 8 to 10, over three times the rows | |

We expected rows to be the cost. Decoding parameters, encoding and locking are about a tenth. The one socket write for each commit costs as much, 40 µs in this virtual machine.

A high-water mark seemed useless at first, because concurrent clients' ids arrive out of order. It works if it is raised only when a commit is applied, milliseconds later: until then the locks cover the gap.

## Compaction

30M rows loaded, then 60 s at the peak. The log takes about 20 MB/s, and the node writes about 110 MB/s in all.

| style | flushed | compacted | compaction CPU |
|---|---|---|---|
| **Levelled**, 8 files in level 0 | 2,959 MB | 4,841 MB | 66 s |
| Universal, merging 6 runs or more | 2,742 MB | 3,429 MB | 45 s |

The universal run fell behind for 30 s while the machine was overloaded, so it did some less work. It was a change of options and was not committed. It saves about a quarter of a core, but a full merge
needs room for a second copy, and so does freeing a dropped table. Three source nodes have no such room beside the store. With random keys the balance may differ; that run was spoiled by other load.

## Commit latency

`tidewater bench` on an otherwise idle 32-core machine, with 512 connections. The source logs each entry that takes over 40 ms; we set those beside collector pauses and the disk's counters.

| run | acknowledged | p50 | p99 | source cores |
|---|---|---|---|---|
| `a7ea185`, 10M rows, first run on a new machine | 89% | 5.2 s | 6.1 s | 9.9 |
| The same on a file system in memory | 100% | 11 ms | 193 ms | 9.9 |
| The same on disk, with 4 entries in flight instead of 2 and huge pages | 100% | 12 ms | 130 ms | 9.6 |
| `1052141`, 10M rows, first run on a new machine | 94% | 5.2 s | 6.7 s | 9.6 |
| The same with 100M rows, 60 s of warm-up | 98% | 1.2 s | 1.9 s | 10.4 |
| The same with 10M rows and 3 nodes | 55% | 13 s | 14 s | 12.9 |

The host was busier during the last three runs. We had blamed the store's writes, but bursts of 150 MB delayed a sync by only 50 ms. Two other things stalled commits:

- Every 15 s a sync took 80 to 135 ms, while 250 to 770 MB of purged log and old snapshot were being discarded. Deletes are now spread out.
- The load generator's own collector paused for 50 ms every few seconds. ZGC removed those, but took up to a core more, and no run with it caught up. [What mended it](holding-the-peak.md) was making less garbage.

After that, few entries take over 50 ms. What remains is headroom. The first 10 s, before the code is compiled, leave a queue of 100,000 commits or more, and the surplus that works it off is small.
These are the rates while catching up, at `b9dfe1e` with 5M rows, one run each:

| change | commits/s | the applying thread: running, and waiting for a core |
|---|---|---|
| None: 512 connections, 12 carrier threads | 28,000 | 53%, 19% |
| 1,250 connections | 29,500 | 51%, 29% |
| The same with 20 carriers and smaller entries | 24,500 | 42%, 39% |
| The same with 3 nodes | 23,000 | 41%, 39% |

We had guessed that connections were the limit. They are not: the whole machine is short of cores in bursts, and the one thread that applies entries and wakes committers is nearly always running or waiting to.
Much of that limit turned out to be [the load generator's](holding-the-peak.md#the-generator-again). Not tried: waking committers from another thread, and warming the SQL path at start-up.

COPY over 10 connections reached 1.8M rows/s at 5.2 µs of CPU a row with the store in memory, against a target of 2M. In the whole cluster, 100M rows took 89 s. A quarter of the CPU is flushing and compacting.
