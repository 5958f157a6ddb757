# The source at full size

The aim is 25,000 commits/s with a p99 of 50 ms for over six minutes, on three 8-core machines with `source.base_rows = kestrel:20B:7`, and a ceiling of 40,000.
**The rate now holds. The p99 was 102 ms, the ceiling is 27,000 to 34,000, and a new leader's queue still lasts a minute or more.**

All runs used the same four virtual Zen 5 machines of 8 cores: three for the source, and one for the benchmark's writers and a store node. Capture ran, and apply and the analysts did not.
Traffic goes through tunnels that use the nodes' cores, and a round trip takes about 2 ms. Other clusters shared the hosts, and one build's ceiling moved between 23,000 and 32,000 within minutes.
Each figure is one run, so only the large differences mean much.

## Why [a tenth](full-size.md) fell to 15,000

Mostly the run's age. Unchanged code (`4e6e06e0`) took 23,000 to 29,000 commits/s in its first two minutes and 17,000 to 21,500 in its seventh. An amendment's lookups and its seek through 16 or more files grew from 8.5% of the leader's
profile to 17.7%, and compaction added 9%. Admission by memory did not show in the profile. We did not run the two earlier commits.

## What changed

| change | how we knew | effect |
|---|---|---|
| **Packs.** Rows that share a key's first column are one RocksDB value, up to 8 KB. | Seeks, memtable inserts, flushes and compaction were over a third of the aged profile. | The row store alone, in a loop with the benchmark's mix, three times: 47 to 53 µs a commit, against 66 to 71. The bytes written did not fall. |
| **`BEGIN`'s reply** waits for the statement that came with it. | A socket had received twice as many packets as it had sent, and both tunnels were at 80% of their one thread. | One packet each way. The first build that held the rate for five minutes. |
| **A follower captures** once the source is busy. | Capture was 12% of the leader's profile, in bursts on eight threads. | It moves 0.6 cores. The ceiling did not rise by itself, since applying was then the limit. |
| Row locks in 1,021 maps, table locks without a monitor, and parameters' types stored as numbers. | One map's count was the costliest frame on the connections' threads. A cache line that passes between these cores is dear. | 27,000 to 31,000 became 31,000 to 34,000, though not on the same minute's hosts. |
| Eight entries in flight, sorted batches, no lookup for a new prefix, and compaction at low priority. | The applying thread was busy, or waiting for a core, 80% of the time. | Not measured one by one. |
| The writers are a pool that reuses its last connection, log in before the start, and leave their statements to the driver. | G1 spent a fifth of the generator's time on old arrays of parameters. | The generator went from 4.2 cores to 2.7 under G1. |

Packs are merged by reading and writing them in Java. RocksDB's own merge operator for Java only appends, so a hot order would grow for ever. Each replica decides by itself which tables are packed, and only for empty ones,
so the log's format is unchanged and 0.2.0's tables need no migration. The price is that changing one row rewrites up to 8 KB, which we did not measure.

| `334595ce`, seconds 60 to 420 | before | after |
|---|---|---|
| Commits/s of 25,000 offered | about 22,000, falling | 25,000 |
| Commit p50, p99 | 12 s, 50 s | 11 ms, **102 ms** |
| Leader's cores | 5.5 to 5.8 | 4.0 |
| Written by each node | 43 to 83 MB/s, in samples of 5 s | 68 MB/s |

In 24 of the 36 windows of ten seconds the p99 was under 50 ms. The rest comes mostly from a few stalls of 0.1 to 0.3 s. The leader logged four as slow syncs or replication, and we did not find the others' cause.
An earlier run, at `029c6df9` while the hosts were busiest, averaged 25,000 and never stayed caught up. On one 32-core machine the main job's source fell from 7.7 cores to 6 (`20bc4ce5`).

## What did not help

| tried | result |
|---|---|
| Packs, at first | Applying cost the same as before. A skip list whose nodes lie 3 KB apart misses the cache at every step, and alternating tables defeated RocksDB's hint. |
| 4 or 10 carrier threads, in place of 6 | The same, in alternating spells of 10 s. At its ceiling the leader always has 1.2 to 1.7 idle cores while threads wait, and we did not find out why. |
| Lower priority for carriers, capture and flushes | Perhaps 5%. Java has no clean way to ask for it. |
| Smaller entries, twelve in flight | No better, with longer waits. |
| The parallel collector; generational Shenandoah | 26,000 to 36,000 with pauses of 25 ms; 25,000 to 27,000. G1 gave 31,000 to 34,000. |
| Huge pages for `malloc`, blob files, mapped reads, 4 KB blocks, another block cache | All within 8% of the row store's loop, and none better by more than 4%. |

Acknowledging before the rows are applied, and keeping rows only in the log, were only reasoned. The first saves no processor time, and the second needs a log that is never purged.

## A lost update

`TransactionTest` once counted 149 of 150 updates. A commit on a hot row was queued and then showed its rows, so it could be applied in between. A scan then laid an earlier commit's row over the newer stored one,
and an update built on that. Both are now one step, which `EarlyRowsTest` pins. No release had the bug.

## A new leader, at the peak

| the leader is | longest time without a commit | back at 25,000 after | queue gone after |
|---|---|---|---|
| Killed | 0.9 s | 20 s | not within 80 s; 1.6 of its 5.6 s were left |
| Paused | **4.2 s**, though a successor led after about 1.2 s | 20 s | 60 s |
| Limited to 10 disk operations a second | 0.5 s; it handed over | not followed | not followed |

The writers' `socketTimeout` is 2 s. The other 2 s are probably Java's TLS socket, which waits that long again when it is closed. A cut-off leader was not measured on these machines.

A follower's rehearsal does little. In the first ten seconds 19% of the new leader's time was the compiler's, its block cache was cold, and for four of them the generator's machine was busy with 1,250 logins.
A takeover thus costs about six seconds of work, and a surplus of a fifth needs a minute for it. A cold start costs as much.
