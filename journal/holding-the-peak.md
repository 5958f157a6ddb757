# Holding the peak on one machine

The mirror met its own targets at [the baseline](baseline.md). What kept the main job from counting was the commit gate, and most of its
causes were outside the source. All runs are on 32-core AMD EPYC virtual machines.

## The load generator

| generator | its cores | result at 25,000 commits/s |
|---|---|---|
| G1, 512 connections (`7b8dd97`) | 4.3 | Commit p99 0.9 to 1.6 s. It paused for 50 ms every few seconds. |
| ZGC, 1,250 connections (`462f80a`) | 8.5 to 9.3 | 41 to 67% of commits acknowledged in three runs. Its collector alone took 4.4 cores. |
| G1 with a 10 ms goal, binary numerics, parameters cleared after use (`2d3aa74`) | 3.7 | Commit p99 30 ms over 30 s, with 10M starting rows. |

We blamed the collector and changed it, which made things worse. The garbage was the cause: over half of it was pgjdbc converting
decimals through `BigInteger`, and each connection's 36 statements kept their last parameters alive. The last row's changes were not
measured one by one.

The three ZGC runs alternated with the baseline on a contended host, where the baseline acknowledged none of the commits due in its window
once, 83% once, and once ended without a report. Dashboard p50 was 51 ms against 71 and 84. The final commit was not alternated with the baseline.

## The cache that nobody synced

The first run at full size (`2d3aa74`) held every figure for 277 s, and then commits and capture all but stopped for 12 s: commit p99 8.9 s,
worst staleness 7.2 s, dashboard p99 80 ms. We took it for a neighbour on the host. The second run (`d1b7e59`, stopped early) stalled at the same
second, and `vmstat` showed 8 s of writes at 800 MB/s with half the cores waiting for the disk. The query nodes' disk caches held 6.4 GB
that had never been synced. This kernel keeps dirty pages for ten minutes, until they pass a tenth of memory, and then wrote them all while every `fsync` queued
behind. Each cached block is now synced as it is written. No run of two minutes could have shown this.

The third run (`6c99b78`) had no such stall. Its longest gap between commits was 244 ms and its commit p99 139 ms, which still misses the gate of 100 ms.
The disk takes about 200 MB/s throughout, about half of it from the source.

## Large files, synced at their end

The source's slow syncs came every ten seconds, when the three store nodes each took apply's files. We had dismissed that, because one burst had delayed a sync by only 50 ms.
A probe appended 80 KB and synced every 3 ms, while five processes wrote 500 MB in 20 files, three times:

| how the files were written | the probe's three slowest syncs | time for 500 MB |
|---|---|---|
| Synced at the end | 99, 154, 177 ms | 0.17 s |
| The same in the idle I/O class | 114, 133, 159 ms | 0.18 s |
| **Synced after each megabyte** | 7, 8, 10 ms | 0.20 s |
| The same with pauses | 7, 7, 7 ms | 0.66 s |

Priorities do nothing, since a flush waits for whatever the device already holds. The store now syncs every 2 MB (`393797a`). Alternately, with 50M rows and 80 s measured,
commit p99 was 250, 238 and 131 ms at `94abb5e`, and 559, 112 and 94 ms after. So it helped in the median, and something else was left.

## The generator again

In those runs a second's slowest commits took 200 to 450 ms, while the log's slowest entry took 60. The generator had 1,250 platform threads, and the kernel gives each
session one share of the processors, however many threads it has. After any hiccup hundreds were ready at once, and some waited a third of a second before they sent.
On virtual threads, with 8 carriers, its CPU is about the same and it is still open loop and timed from when each commit was due. On a machine with a load of 100 the queue from start-up was gone
after 18 s instead of 30, and a second's p99 was then at most 133 ms instead of 351. That is one run each. It is a change to the measuring tool, so later commit times are not all the system's gain.

The same sharing gives the source's many threads the lowest weight of all. We lowered the other nodes' weights (apply by 10 steps of nice, query and store by 5) for alternate 20 s of one run.
The median second's commit p99 was 21 to 26 ms with them and 24 to 32 without, and the worst second's 49 to 66 against 46 to 126. That did not pay for code that writes to `/proc`.

## RocksDB's filters

With a 1 GB heap at the peak, commits fell to 600 a second for 15 s. Two merged files in level 0 had filters and indexes of 12 and 9 MB, the cache had shards of 16 MB,
and the stall lasted exactly as long as both files did. A throw-away program with filters larger than a shard did not finish in 70 s. With random keys it gave, in µs for each commit:

| filters, and files in level 0 before a merge | reads | flushes and compaction |
|---|---|---|
| Whole, 8 | 36 | 33 |
| **Whole, 16** | 38 | 20 |
| In parts of 16 KB, 16 (`f98cea3`) | 58 | 21 |
| In parts of 256 KB, 16 (`6bf3222`) | 51 | 20 |

We first chose parts, because they have no cliff, and guessed that they would cost a quarter of a core. In the main job the source went from 10.1 to 10.4 cores to 11.2 to 11.8, on different machines of one kind.
Filters are whole again, in shards of 128 MB or more (`6fdcc1b`), and only `dense` storage keeps parts. Smaller blocks, memory-mapped reads and the clock cache gained nothing.

## What is left is the machine

Two full runs with partitioned filters (`99303c3`) missed the gate, with commit p99 of 2,581 and 588 ms, and dashboard p99 of 85 and 86 ms. In the first, commits all but stopped for 3 s.
In the second we sampled the disk: at 70 to 90 MB/s its flushes took 720 ms of each second, for two seconds, where 370 MB/s at other times took 54. We take that for the host's other tenants.
Its other slow stretch had a quarter of the cores idle and 2% stolen. Two of the 32 cores ran other work throughout.

The third, with whole filters (`6fdcc1b`) on the other 30 cores, used 8.5 cores in the source instead of 9.9, and missed by more: commit p99 5.1 s. For six seconds the disk took 40 to 190 MB/s,
with about 20 flushes a second where it usually does 400. Shorter episodes made commits wait up to a second. We cannot see the host, so our own 190 MB/s may be what provokes them: no run that
wrote as much for less than three minutes had a long one. Half of those bytes are the source's RocksDB, and a third the store's three copies. A disk of the log's own is the thing to try.

At `4d8b926`, with the machine to itself, the full job passed every gate at 20,000 commits/s, with a commit p99 of 28 ms. At 25,000 it missed a fourth time, with 892 ms, and the disk again had slow spells.

Against the baseline, alternately, with `--start-rows 50M --duration 120s`, on a host that kept the machine waiting for 12 to 229 CPU-s a run:

| commit | acknowledged | commit p99 | dashboard p50 | dashboard p99 | store's cores |
|---|---|---|---|---|---|
| `7b8dd97` | 90%, no report, 76% | 11.6 s, 29.5 s | 70, 71 ms | 176, 149 ms | 3.3, 3.5 |
| `c1de81c` | 100%, 92%, 98% | 177 ms, 9.7 s, 2.0 s | 50, 52, 51 ms | 91, 94, 93 ms | 1.7, 2.1, 1.9 |

None of the six passed the gates. The later commit's commit times follow the host's waits: 12, 124 and 60 CPU-s. The baseline's second run failed in `verify`, which outlasted the retention.

## The same code on a faster machine

We had planned to cut the source's disk writes, and first ran `5293832` unchanged on a Zen 5 machine to see the stalls. There were none: the full job passed every gate, with a commit p99 of 21 ms and half the cores idle.
RocksDB flushed 15 GB and compacted 44 GB in that run, and discards took up to a second without delaying a sync. So the misses above belong to those machines, and the time went into [the dashboards' wait](pins.md) instead.
The write volume is as it was, and remains the thing to cut for a slow disk.

The final code, alternately with the baseline on the slower kind, with `--start-rows 30M --warm-up 45s --duration 75s`:

| commit | the host's waits, CPU-s | acknowledged | commit p99 | dashboard p50 | dashboard p99 |
|---|---|---|---|---|---|
| `7b8dd97` | 684, 1,220, 61 | no report, 20%, 91% | 61 s, 7.0 s | 82, 71 ms | 192, 139 ms |
| `776d0bf` | 1,219, 60, 49 | 69%, 100%, 100% | 26 s, 129 ms, 349 ms | 31, 29, 29 ms | 83, 71, 70 ms |

None of the six passed the gates. The baseline's first run failed in `verify`, which outlasted the retention. In [three shorter pairs](pins.md#figures), commit p99 was 103 ms, 8.2 s and 68 ms at `5293832`, and 2.5 s, 62 ms and 60 ms at `776d0bf`.

On the faster kind, `776d0bf` passed the full job twice. In short runs it held 50,000 commits/s, and at 60,000 the source was the limit, with the mirror's staleness unchanged. [Performance](../docs/reference/performance.md) has those figures.
One change followed them (`9903308` and `cd8cb9f`), which matters only where a lookup's files outgrow a task's memory.
