# Figures from before 0.5.0

The benchmark has the method. Unless a figure names other code, it was measured with the features of 0.4.0 but before its fixes, on a forerunner of commit `6fef4705`. Each is one run unless a range is shown. Every answer that was checked was right. All machines were AMD EPYC virtual machines on shared hosts. Bold figures miss their targets.

## The portal

One query node of 8 cores, under row security and beside 1,000 commits a second, on Kestrel's portal. The mirror is commit `272cbe52`, and at 20M rows `d6dcdfb3`.
The standby and 0.4.0 ran without row security, and 0.4.0 without the 56 templates that it refuses. Steps lasted 12 or 15 s, and these runs ended before their checks of answers. The journal has every step.

| rows | server | memory | queries a second | CPU for each, ms | tenants' p99, ms |
|---|---|---|---|---|---|
| 2M | mirror, three seeds | 2 GB | 8,000 | 0.52 to 0.60 | 20 to 38 |
| 2M | mirror | 16 GB | 8,000 | 0.51 | 8 |
| 2M | indexed standby | 16 GB | 2,000; 4,000 | 1.8; 2.1 | 32; 81 |
| 2M | 0.4.0, three seeds | 2 GB | 200 | 12 to 15 | 59 to 106 |
| 20M | mirror | 16 GB | 3,000; 4,000; 5,000 | 1.8; 1.7; 1.6 | 22; **358**; 34 |
| 20M | indexed standby | 16 GB | 500; 1,000; 1,500 | 9.4; 9.0; 6.3 | 141; 373; 156 |

The mirror's lag was at most 1 s. Capture, apply and the store took 0.7 to 1.5 cores more. At 20M rows, 5,000 queries a second nearly fill the node, and a few large queries time out.

### On eight query nodes

`bench portal` at a tenth of the full size: 2 billion rows and 100,000 tenants, with four apply nodes. Each row is one run, and **none has met the target with every gate.** The journal has the rest.

| commit | commits a second | queries a second | analysts | tenants' p99 | p90 of the 100 largest | answers checked |
|---|---|---|---|---|---|---|
| `ae05d8ea`, on faster machines and ZGC | 25,000 | 10,000 | none | 47 ms | 0.7 s | none |
| `ce521ca8` | 25,000 offered | 10,000 | 5 a second | **most timed out** | | none |
| `533878d6`, with one node paused and two killed | 12,000 | 7,000 | none | **132 ms** | 0.6 s | 531 |

Building the runs took 5.4 minutes and wrote 73 GB. Loading the tenants took 3.6 more.

## At full size

Twenty billion rows, 299 GB of Parquet, at 25,000 commits/s for five minutes. It took 68 machines: three source, four query and two apply nodes and the load generator with 8 cores and 32 GB, and 58 store nodes with 2 cores.
A round trip took 2 ms, and a machine received at most 270 to 450 MB/s. Query nodes had `query.disk_cache = 21GB`, where the default is about 16, and `tables.retention` was 3 minutes. H4 has not been shown to keep up with a smaller cache.

**Both runs missed one gate, the built-in source's commit time,** and passed all others. No lower rate was tried, so no run at this size has passed them all.

| measure | alone | beside H1 to H5 | target |
|---|---|---|---|
| Commits acknowledged | all | all | gate: 99% |
| Commit p50, p99 | 23, **313 ms** | 19, **243 ms** | gate: p99 100 ms |
| Dashboard wait: p50, p99 | 5.4, **20 ms** | 8.1, **36 ms** | p99 10 ms |
| That p99 against 100M rows (16 ms), and against alone | **1.26 times** | **1.76 times** | 1.2, and 1.5 |
| Staleness: p99, worst | 1.5, 1.9 s | 1.6, 2.1 s | p99 2 s |
| H1, H2, H3: p99 | | 209, 369, 264 ms | 300, 500, 1,000 ms |
| H4: p99 | | 37 ms | as a dashboard's |
| H5, twice | | **127 and 131 s** | 60 s |
| `applied` behind the source, at worst | 27 s | 20 s | 30 s |
| Cores: capture and apply, queries | 3.7, 4.9 | 3.0, 16.7 | |
| Training: time, bytes written | 90 s, 0.6 GB | 8 minutes, 57 GB | |
| Store, each second: objects created, other requests | 11, 880 | 12, 935 | 15 objects |
| Answers checked, all right | 600 | 1,082 | |

- H5 reads 90 GB, and these machines' links cannot carry that in a minute.
- Apply read no keys from the store in the last three minutes of the second run. In the first, after its short training, it was **still reading about 35 row groups' keys a second** at the end.
- The indexes take 27 GB. Their last merges ran on into the traffic. During that training, from cold nodes, **the dashboards' p99 was 15 s** and most of H2 and H3 timed out.
- The 100M-row run was of an earlier commit, and took only 24,000 commits/s. `verify` compared 1% of the key ranges, and counts and sums covered everything.
- The store costs about $1,200 a month.

The journal has every run, and each bottleneck.

## The main job

`./tidewater bench --start-rows 100M --warm-up 60s --duration 2m`: 25,000 commits/s, 200 analysts, 60 tables, S3's latency and fsync, with the whole cluster and its clients on one machine of 32 cores.
The full job measures for five minutes. The two versions ran alternately, three times each, and each with its own load generator. The newer one pauses less, which accounts for some of the gain in waits.

| measure | 0.4.0 before its fixes | 0.2.0 | target |
|---|---|---|---|
| Dashboard wait: p50 | 1.3 to 1.4 ms | 28 ms | |
| Dashboard wait: p99 | 7.6 to 8.0 ms | 69 to 84 ms | 10 ms |
| Slowest dashboard | 27 to 35 ms | 231 to 275 ms | |
| Staleness p99 | 1.3 s | 1.3 s | 2 s |
| Cores for capture, apply and compaction | 1.5 to 1.6 | 1.5 to 1.6 | |
| Cores for queries | **2.4 to 2.5** | 4.0 to 4.5 | 1.5 |
| Cores for the source | 5.9 to 6.2 | 10.5 to 11.0 | |
| Peak memory: query, source | 14, 10 to 11 GB | 13 to 14, 7 GB | |
| Store requests for each million rows | 351 to 358 | 1,265 to 1,298 | |
| Commit p99 | 32 to 53 ms | 63 to 127 ms | gate: 100 ms |
| Runs that passed every gate | 3 | 3 | |

### With the fixes of 0.4.0

`./tidewater bench --start-rows 10M --warm-up 45s --duration 30s`, alternately, three times each, on one otherwise idle machine of 32 cores. Each version had its own load generator.

| measure, in the worst run | 0.4.0 (`1b7b7bcc`) | 0.3.0 |
|---|---|---|
| Commits acknowledged | all | all |
| Commit p99 | 40 ms | 62 ms |
| Dashboard wait: p99 | 8.6 ms | 65 ms |
| Staleness: p50, p99 | **1.15**, 1.40 s | 1.02, 1.41 s |
| Cores for capture and apply; for queries | 1.5; 2.7 | 1.7; 3.8 |
| Runs that passed every gate | 3 | 2 |

Live views are about 0.1 s older, probably because capture now looks for a restored bucket before each batch. The gains come from the features. The best run of 0.3.0 had p99s of 35 and 42 ms.

## Many analysts

`bench ramp --start-rows 1M --duration 10s` on separate machines of 8 cores, with one source node. Each analyst has a connection and sends one panel a second. Each line is one run, in short steps, over small tables.
The target is 14,000 on one node with a p99 under 100 ms, and seven times that on eight. **Both are missed**, and eight nodes were not run.

| query nodes, commits/s | most analysts with a p99 under 100 ms | its p50, p99 | the next steps' p99 |
|---|---|---|---|
| One, 25,000 | 4,000 | 2.3, 10 ms | 1.0 s at 6,000 |
| One, 15,000 | 6,000 | 1.8, 7.5 ms | 171 ms at 8,000, 488 ms at 10,000, 7.3 s at 12,000 |
| Six, 20,000 | 12,000 | 5.5, 18 ms | 1.7 s at 24,000, 11.5 s at 36,000 |
| One of 0.2.0, 25,000 | 200 | 31, 82 ms | 477 ms at 400, 6.7 s at 600 |

Past its limit a node makes analysts wait, and keeps following the log. A rolling restart under 200 analysts raised single seconds' p99 from about 12 ms to 48 and 228.
The journal has the worse runs that came before these, and what may limit them.

## Analytical queries

The geometric mean of one warm query node's time over that of DuckDB reading Parquet, on the same 8 cores, with `query.heavy_threads=8` and no result cache, shapes or indexes. All answers agreed.
**These are single runs on a busy machine,** so they are rough.

| queries | wall time | processor time | target for wall time |
|---|---|---|---|
| TPC-H at scale 2 | 0.43 to 0.73 | 0.54 | 0.5 |
| TPC-H at scale 1, with an en_US database | 0.73 | 0.87 | 0.5 |
| TPC-H at scale 2, with `query.memory_cache=100MB` | 0.91 | 1.10 | 1.0 |
| 22 queries on one table of 4M page views | 1.67 | 1.39 | 0.7 |

With the default number of threads, TPC-H at scale 1 took **1.12 and 1.14** times DuckDB's time, and 0.4.0 took 1.51 and 1.52. Those four ran side by side, on 8 cores each of a machine that did nothing else.

A query uses all those threads for its filters only while the node has no other. The journal has what each change gained.

## Not measured on this release

The variants (90% amendments, UUID keys, 1,000 tables), the giant transaction, deep backlogs and the rate of draining one were last timed on 0.2.0. PostgreSQL has the figures for following a real database.

## Sizing

Start from the machines of the runs above. Capture and apply need three to four cores at Kestrel's peak. Each query node spends a core or more on following that peak, however few its analysts, so add nodes for failures and for more than 4,000 analysts.

The table is worked out from those runs, for a month at a constant peak and S3's list prices: $5 for a million PUTs, $0.40 for a million GETs, and $23 for a TB.

| | at Kestrel's peak | a month |
|---|---|---|
| Objects created | 11 a second | $140 |
| Other requests, at full size | 880 to 935 a second | $910 to $970 |
| Tables, at 15 bytes a row | 0.3 TB | $7 |
| Seven days of feed | 5.6 TB | $130 |
| For a portal, keeping rows by tenant | 4 objects and a listing a second, and 0.4 TB | $75 |

Reads of `live` send no request to the store to prove their position. Up to five query nodes poll the log, and pass its entries to the rest (figures).

## Large queries before 0.6.0

The geometric mean of one warm node's time over that of DuckDB reading Parquet. Both had the same 8 of an AMD EPYC's 32 cores, with other such runs beside them, and the node had default threads and no result cache, shapes or indexes.
Each figure is one run, with the median of three for each query. All answers agreed.

| queries | database | ratio | target |
|---|---|---|---|
| TPC-H at scale 1 | `C.UTF-8` | **0.64** | 0.5 |
| TPC-H at scale 1 | `en_US.UTF-8` | **0.78** | 0.5 |
| TPC-H at scale 3 | `en_US.UTF-8` | **0.70** | 0.5 |
| Scale 1 with `query.memory_cache=50MB` | `en_US.UTF-8` | **1.15, 1.11** | 1.0 |
| One table of 10M page views | `C.UTF-8` | **0.80** | 0.7 |

The single table under `en_US.UTF-8`, and the target of never being slower than parallel PostgreSQL, have been measured only [on an overloaded machine](collations.md#on-bytes). There, 5M rows took **0.92** of the time of DuckDB, which orders by bytes, and **two of 16 queries that order text were slower than PostgreSQL.**
