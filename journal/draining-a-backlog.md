# Draining a backlog

## The problem

A backlog should reach the target tables at 2.5M rows/s. Alone, capture drained 6.1M rows/s and apply 3.5M, but the cluster managed 1.0 to 1.2M
(`7b8dd97`: 0.96, 1.19, 1.15; `71cf479`: 1.02, 1.07, 1.06). We blamed the store's cold start and `apply.interval`. All runs here are

    tidewater bench drain --start-rows 2M --warm-up 10s --rows 20M --analysts 20

on 32-core AMD EPYC virtual machines. Positions and CPU time, sampled through one run of `94abb5e`, showed that the stages ran one after another:

| seconds | what happened |
|---|---|
| 0 to 6.6 | Capture drained the log. Apply did one small round, and began its interval. |
| 6.6 to 8.7 | Apply waited for the interval to end. |
| 8.7 to 16 | One round merged nearly everything. It had few passes, since they are cut by memory, so mostly two or three cores worked. |
| 16 to 18.6 | The last files were uploaded, keys were matched, and two versions were written. |

So the interval cost only 2 s of waiting. What cost 10 s was that no merging overlapped with capture.

## The clock was wrong, in our favour

It started when a store node reported that it served, which it does only after checking its disk. The store takes requests before that: in the run above, capture had
already published about 3.5M of the 20M rows. The clock now starts when the store has a leader, about a second earlier. The run prints the old starting point as `store_checked`.

Two small errors remain, in opposite directions. Capture has encoded about a second of traffic before it notices the outage, and apply also finishes up to an interval of earlier rows that are not counted.

## The choice

A mirror that keeps up still has one round in each interval. One that is behind starts a round for each million rows as they arrive. Rounds merge side by side within half of the heap,
even before query nodes serve their batches, and the one committer publishes them in order.

Apply knows that it is behind when commit times advance faster than its own clock, when the store was away, when a full round is waiting, or when the source goes idle after a burst.
Comparing commit times with the wall clock would be simpler, but a source whose clock is 10 s slow would then keep it in a hurry for ever.

Work is spread by table and by time, not by key range. Capture's segments have only a few row groups, and those of updates span all keys, so each range would decode most of them again. That was reasoned and not built.
The price of slices is smaller files, which target compaction merges later. That work is mostly outside the timed window.

## The bottleneck, as it moved

Single runs on a machine whose load was 40 to 90, by the new clock.

| commit | change | million rows/s | all captured after | the next limit |
|---|---|---|---|---|
| `9c5f8bc` | Rounds side by side. An encoded batch counts only its files against capture's memory. | 2.6 to 2.8 | 5.6 to 6.1 s | Capture's reading thread: 39% decompressing, 14% loading the log. |
| `b63c4cb` | One more thread loads and decompresses ahead. | 2.7 | 6.2 s | That thread, it seems: the reader was never blocked by uploads. |
| `018b605` | Several threads decompress. With 90% amendments: | 2.4 | 4.9 s | One thread matched keys for 1.6 s. A round that the outage had caught took 3.9 s. |
| `43ffaff` | Keys are matched on several threads, and a failed round is retried in smaller passes. The same traffic: | 3.1 | 4.5 s | The main traffic gave 3.3. No thread was busy throughout. |
| `d419e85` | Reading further ahead, 12 encoders, shorter back-offs, larger heap regions for apply. The main traffic: | 3.6 | 4.1 s | About 2 s are fixed: the store's return, and the last slice's way to the tables. |

Our first version started all rounds again when one failed. A store that is just coming back fails one quite often, which cost 1.4 s.

## Old against new

Alternately, on a machine that ran nothing else. It took about half as much CPU time again for the same work as the shared one. Both commits had the new scenario, and every run passed `verify`.

| commit | million rows/s | the same by the old clock | CPU-s for each million |
|---|---|---|---|
| `94abb5e` | 0.88, 1.02, 1.00 | 0.93, 1.07, 1.06 | 4.75, 3.92, 3.52 |
| `b13acb7` | 2.38, 2.54, 2.73 | 2.79, 2.98, 3.38 | 4.38, 3.94, 3.77 |

Then `dad9933`, on another such machine, with one run of each variant. It was not alternated with `b13acb7`.

| traffic | million rows/s | CPU-s for each million |
|---|---|---|
| Kestrel's | 2.65, 3.04 | 4.24, 3.33 |
| `--variant amendments` | 2.60 | 4.09 |
| `--variant uuid_keys` | 2.36 | 4.21 |
| `--variant spread` | 2.97 | 3.44 |
| `--tables 1000` | 2.73 | 3.70 |

The rate meets its target, and no variant is under three quarters of it. UUID keys fall just short of four times the peak, 2.45M rows/s. The tables are small here, so every key is cached.

The CPU target was not safely met: 2.2 to 3.1 CPU-s on the shared machine, and either side of 4 on these.

## Less work for each row

A profile put 40% of the source's process in capture's encoding, and 55% of apply's in merging. Both copied every value several times, and [now copy it once](parquet-codecs.md#one-copy-of-each-value).
Alternately again, one run of each, all passing `verify`. The newer commit also has that day's changes to other modules.

| traffic | million rows/s: `5293832` | `87246bc` | CPU-s for each million: `5293832` | `87246bc` |
|---|---|---|---|---|
| Kestrel's | 2.63 | 2.74 | 3.77 | 3.41 |
| `--variant uuid_keys` | 2.24 | 2.69 | 4.79 | **4.03** |
| `--variant amendments` | 2.45 | 2.85 | 4.50 | 3.88 |
| `--tables 1000` | 2.81 | 3.05 | 3.80 | 3.32 |

Every pair improved, but by less than the 30% of one thread alone, and runs of one commit differ by about 10%. **UUID keys still miss the CPU target, and amendments barely meet it.** We had aimed at 4M rows/s and 2.5 CPU-s.

Where the time goes, from runs of `192b471` with timestamps and each thread's CPU time, for Kestrel's traffic and then UUID keys:

| | CPU-s for 20M rows |
|---|---|
| Capture's encoders | 17, 20 |
| Apply's merges and lookups | 19, 19 to 23 |
| The source's collector | 4 to 5, 4 to 7 |
| Loading and decompressing the log, and the reading thread | 6, 6.5 |
| RocksDB, still compacting the traffic before | 3.5, 8 |
| Apply's compiler threads, those that lasted to the end | 3, 3 |
| Not counted: three store nodes that have just started, and the query nodes | 62 to 69, 68 |

So most of the 32 virtual cores are busy, and a row then takes over twice the CPU time that it does on one thread of the shared machine.
Of 7 s, 0.5 to 1 pass until the store takes an upload, about 4 in reading the log, and 1.5 to 2 after the last batch. Uploads and appends never held the reader up once the store was back. It ran for 2.3 of its 4 s,
and a wall-clock profile on nine cores found it stopped by the source's collector for about a third of its time. Capture now allocates half as much and reuses its pages, yet the last batch still comes after 5 to 6 s.

| tried on that commit, one or two runs each | result |
|---|---|
| Entries of up to 4M rows, served as soon as their largest batch would be | 2.87 against 2.90M rows/s. Entries hardly ever reached the old bound. |
| A young generation of 256 MB for apply | The same CPU time, and the process grew by 5.2 GB during the drain, not 1.7. |

Two designs were reasoned about and not built.

- **Copying row groups of inserts without decoding them** would spare about half of the merging for Kestrel's traffic. It spares nothing with random keys or with amendments, which are the two that are short.
- **Adopting capture's files as they are** would take merging out of the timed window, but not away. Their inserts would then be merged twice, for the table and for the feed, and no longer share their bytes.

A machine's first run is slower: touching new memory cost apply 10 CPU-s in the kernel, and 1.5 in the runs after. The pairs above ran after 60 GB had been touched once.

## Rounds that fail

A review of the rounds that merge side by side found no way to lose or repeat a change, and `ApplyTest` now fails such rounds at random over files of many row groups. It found two lesser faults.
A round that kept failing, on a damaged batch for instance, held back the finished rounds before it. And failed rounds gave their share of memory to new ones, and were then all started again.
