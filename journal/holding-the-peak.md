# Holding the peak on one machine

The mirror met its own targets at [the baseline](baseline.md). What kept the main job from counting was the commit gate, and two of its
three causes were outside the source. All runs are on 32-core AMD EPYC virtual machines.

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
What is left has not been profiled. The disk takes about 200 MB/s throughout, about half of it from the source.
