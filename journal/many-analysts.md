# The slowest dashboards, and many analysts

**Problem.** In the main job a panel took 2 ms at the median and 45 at the 99th percentile. Offered 14,000 panels a second, [a node collapsed](full-size.md).

Unless it says otherwise, each figure is one run on 8-core virtual AMD EPYC machines with one source node, whose hosts were busy with other work. Their traffic goes through tunnels
that took up to 0.6 of a query node's cores, and a round trip takes 2 ms. The source held between 15,000 and 25,000 commits/s, depending on the machine. Times are in ms.

The load generator changed too. It runs on ZGC, since G1 paused it for 10 to 23 ms more than once a second. And a late panel's window ends when it is sent:
an analyst who was a minute behind had asked for 70 s of line items in place of 10, which made each overload feed itself.

## What the slowest 1% waited for

| cause | how we knew | cure |
|---|---|---|
| Collector pauses | G1 stopped each node for 25 to 55 ms about once a second, and a pause on either node stops the reads of both. | Shenandoah. |
| Panel 5 had lost its shape | A fifth of all panels took 15 to 30 ms. Its first scans met an empty window, so the shape seemed to save nothing. | It is judged again by the rows that its window holds, and a saved scan counts eight times. |
| Panel 1 searched every pending segment | About 100 for each table, and then made a whole row group's mask from each. It took 0.95 ms when warm, and 5 to 10 at 20 runs a second. | A Bloom filter for each small segment, and masks for the found rows alone: about 0.35 ms. |
| Masks that nobody read | One scan a second, of 100 scattered keys, kept 4,096 masks current: a tenth of the node. | Only twice as many as the widest recent scan used. |

| collector | result |
|---|---|
| G1 | With 8,000 waiting sessions, pauses of 130 to 200 ms. |
| ZGC (`11f4948f`) | No pauses, but its heap has no huge pages by default, a young collection took 2 s with 8,000 threads, and it stalled twice for 20 s or more while the heap grew. |
| Generational Shenandoah | Run once, in a collapse that had other causes. Not compared. |
| **Shenandoah** | Pauses under 1 ms with 8,000 threads. Oracle's builds lack it, and they and heaps under 4 GB keep G1. |

Two things found later may explain ZGC's stalls, and we did not try it again. A new thread's allocation buffer is megabytes, so 8,000 sessions "filled" 18 GB in a second; it is now 64 KB.
And these machines are slow to provide memory that has never been touched: half of a node's CPU went to that for a minute. A node with a machine to itself now touches its heap at the start, which took 7 s for 19 GB.

## Why a crowd collapsed the node

We had blamed `HeadCheck`, but a lone node is its own member and does not use it, until starved threads let its version grow old. All the causes starved the few threads that everybody waits for.

| cause | cure |
|---|---|
| Linux 6.17 and later keep a process's parked threads in 32 lists on 8 cores. Searching them was 23% of the node. | The node asks for a list for each connection. |
| Every waiter polled, 10 to 50 times a second, and looked at its socket once a second. | Polls slow down to two a second, looks are limited to 1,000 a second, and equal head checks wait as one. |
| Runs that waited for a shape scanned instead, on 3.3 cores, while its upkeep got 0.2. | With more than 64 waiting, none scans. Maintained answers take the lookups' places. |
| A waiting run's bound fell below the shape's floor, and asked for a second, wider shape. | Waiting runs hold the floor down. |
| A lagging shape stopped at every position where a run waited, and stayed 4 s behind. | It stops only where most wait. |
| Clients gave up after 10 s, and their logins took a third of the node. | Beyond 64 at once, logins start 3 ms apart. |
| Upkeep still got a quarter of a core. | Sessions beyond the first 512 have a low priority. Lowering all would cost them on a shared machine (reasoned). |

An event loop with a few workers would avoid most of these. It was only reasoned: every layer under a session blocks.

## Results

The main job, `bench --start-rows 100M --warm-up 60s --duration 2m`, on a 32-core machine that ran nothing else, in this order. Query cores miss their target of 1.5; in earlier profiles the shapes' upkeep was their largest part.

| commit | dashboard p50, p99 | panel 1's p99 | query cores | commit p99 | seconds that its CPUs waited for the host |
|---|---|---|---|---|---|
| `c0b049a` | 28.2, 83.5 | 66.8 | 4.48 | **127** | 30 |
| `07513adc` | 1.3, 7.7 | 9.2 | 2.37 | 53 | 6 |
| `c0b049a` | 27.6, 69.8 | 56.1 | 4.08 | 63 | 15 |
| `07513adc` | 1.3, 7.6 | 8.3 | 2.35 | 32 | 25 |
| `c0b049a` | 27.7, 69.0 | 55.9 | 4.04 | 73 | 5 |
| `07513adc` | 1.4, 8.0 | 8.8 | 2.50 | 41 | 45 |

Next, `bench ramp --analysts 2000 --drivers … --start-rows 1M --warm-up 50s --duration 10s`, on one query node, at about `439bba8b`. Each analyst sends a panel a second. All 600 checked answers of each run were right.
The tables were small, and each step short.

| analysts | 25,000 commits/s: p50, p99, cores | 15,000 commits/s, on other machines |
|---|---|---|
| 2,000 | 2.4, 6.9, 2.1 | 2.1, 7.1, 1.5 |
| 4,000 | 2.3, 10, 2.9 | 2.1, 6.7, 1.9 |
| 6,000 | 3.1, **1,018**, 4.2 | 1.8, 7.5, 1.9 |
| 8,000 | | 1.9, **171**, 2.8 |
| 10,000 | | 1.9, **488**, 2.9 |
| 12,000 | | 859, **7,275**, 4.4 |

On the first column's machines 0.2.0 had a p99 of 82 with 200 analysts, 477 with 400, and 6,668 with 600, on 3.8 to 6.9 cores. Its source ran 5 s or more behind.

**The target of 14,000 was missed.** The node's cores were not the limit in these runs. The slow seconds at 6,000 came with a collection that took 3 s. At 12,000 the tunnel's one thread was at 70%,
and a driver had sent 185,000 packets again over all its runs, so the network may be the limit there. Neither was proved.

A cold start under 14,000 analysts, at 15,000 commits/s, kept its position current (staleness p99 1.4 s after a minute, 10 s at worst before) and failed no query in the end, but was still 30 s behind after 90 s.
Dropping every shape under load was not run.

In a rolling restart of two nodes under 200 analysts, at 20,000 commits/s, a second's p99 was 10 to 12 before. It rose to 48 for two seconds at the first stop, and to between 78 and 228 for seven at the second,
when one shape had been dropped because nobody had used it since the warm-up. A node was ready after 21 s. With one session rehearsing in place of four, the second stop had cost waits of 14 and 24 s in two runs.

Eight nodes could not be had. Six were run twice from a cold start under 12,000 and then 24,000 analysts, at 20,000 commits/s (`d093be55`, `33c6218d`). Medians were 7 to 12 and all checked answers right,
but **two of the six answered almost nothing for their first minute**, so the p99 was 21 to 49 s. A stack dump showed nearly all sessions of one of them translating panels, on a JVM that had translated nothing yet.
Equal statements are now translated once (`f07ae81b`). In the one run since, the slowest node had cleared its backlog after 42 s:

| analysts on six nodes | p50, p99 | query cores |
|---|---|---|
| 12,000 | 5.5, 18 | 13.3 |
| 24,000 | 6.6, **1,690** | 16.7 |
| 36,000 | 7.6, **11,518** | 21.1 |

We did not find out what the slow ones waited for. These nodes differ in speed by a factor of two, and each got the same share.
