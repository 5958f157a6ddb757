# Figures of release 0.2.0

These were not repeated on 0.3.0. Reads then waited for a request to the store, and no query was maintained. Two kinds of machine with 32 cores and 128 GB were used. Figures are from the **faster** kind (Zen 5) unless they name the
**slower**, which needs 1.4 to 2 times the CPU for the same work. Targets are those of that release.

## Variants and limits

`bench --start-rows 10M --warm-up 30s --duration 30s`. All but the last passed every gate.

| variant | dashboard p50, p99 | staleness p99 | cores: capture and apply, query | commit p99 |
|---|---|---|---|---|
| 90% amendments | 23, 47 ms | 1.2 s | 1.2, 2.7 | 16 ms |
| Random UUID keys | 26, 66 ms | 1.2 s | 1.4, 4.5 | 22 ms |
| Amendments over all history | 23, 50 ms | 1.2 s | 0.9, 3.0 | 16 ms |
| 1,000 tables | 24, 50 ms | 1.2 s | 1.0, 3.2 | 17 ms |
| 3 source nodes | 23, 48 ms | 1.2 s | 0.9, 2.9 | 19 ms |
| 10 commits/s, after 10 s of warm-up | 23, 42 ms | 1.1 s | 0.2, 1.3 | 5 ms |
| 40,000 commits/s | 25, 57 ms | 1.3 s | 1.3, 3.9 | 25 ms |
| 50,000 commits/s, which is 1.2M rows | 28, 69 ms | 1.3 s | 1.5, 4.9 | 50 ms |
| 60,000 commits/s, of which 97% were acknowledged | 30, 78 ms | 1.3 s | 2.0, 5.6 | **1.1 s** |

`bench ramp --analysts 400 --start-rows 10M --warm-up 25s --duration 10s` finds the most analysts that the machine serves at 25,000 commits/s:

| analysts | 400 | 800 | 1,200 | 1,600 |
|---|---|---|---|---|
| Dashboard p99 | 48 ms | 52 ms | 94 ms | **4.4 s** |
| Cores for queries | 4.6 | 9.0 | 13.9 | 15.0 |

## Scenarios at the peak

| `tidewater bench …` | result | target |
|---|---|---|
| `backlog --start-rows 10M --warm-up 30s --duration 20s` | Dashboard p99 was 49 ms with apply running, and 48 ms with 30M to 42M rows pending. A cold query node served in 3.2 s, and apply caught up in 12 s. | at most 1.5 times |
| `giant --start-rows 5M --warm-up 20s --duration 10s` | 5M rows were whole in `live` 3.5 s after their commit, as a load and as an update, with 1 GB heaps. Other commits' staleness p99 was 1.2 s before, 1.2 to 1.4 s while it was open, and 3.3 s at the commit. | 10 s at the commit; unchanged while open |
| `failure`, for each role and fault | No query failed. Writes stopped for 2.5 s at most, and staleness reached 5.1 s. | 3 s without writes, 10 s of staleness |
| `adhoc --start-rows 20M --warm-up 20s` | The first time, over about 28M rows: scan and group 173 ms, three-table join 231 ms, window 80 ms, 30 s of the feed 257 ms, `COPY` of 1.2M rows 493 ms. [The journal](query-cost.md) has harder queries. | |

This is `bench failure --fault kill --start-rows 2M --warm-up 25s --duration 16s`:

![Commit rate and time, staleness and dashboard time at the peak, while one node of each role is killed](peak-kills.svg)

[PostgreSQL](postgres-figures.md) has the comparison with Debezium, and [the store](#the-store) its scaling.

## Draining a backlog

`bench drain --start-rows 2M --warm-up 10s --rows 20M --analysts 20` times 20M rows from the source's log to the target tables. Each cell is million rows a second, and CPU-seconds for each million.
The targets are 2.5 and 4. The slower machine ran a few commits earlier.

| traffic | faster machine | slower machine |
|---|---|---|
| Kestrel's | 3.77, 2.5 | 2.74, 3.4 |
| Random UUID keys | 3.68, 3.1 | 2.69, **4.03** |
| 90% amendments | | 2.85, 3.9 |
| 1,000 tables | | 3.05, 3.3 |

## Thirty minutes

`bench endurance` ran release 0.1.0 at 3,000 commits/s with 50 analysts on 8 cores, from 10M to 94M rows. From the third minute on, dashboard p99 was 79 to 85 ms and a cold start 5 to 9 s. Objects went from 769 to 933.

## Several machines

Each node ran on its own machine, with TLS. A read then took two requests to the store. One source machine of 8 cores holds 19,000 commits/s, at the edge of the commit gate, and at that rate `tidewater bench ramp` gave:

| query machines, 4 cores each | most analysts with a p99 under 1 s | their p99 | next step |
|---|---|---|---|
| 1 | 150 | 211 ms | 200: 2.0 s |
| 2 | 300 | 258 ms | 400: 1.3 s |
| 4 | 800 | 395 ms | 1,000: 8.4 s |
| 8 | 1,600 | 694 ms; 197 ms with 1,200 | 2,000: 5.2 s |

With 1,000 analysts on 8 query machines and 14,000 commits/s on three source machines, one node of each role was killed and restarted 15 s later. No query failed, and the slowest
took 0.75 s. The source leader's death stopped writes for 1.2 s, and the slowest commit waited 5.4 s. The first minute is the warm-up.

![Commit rate, staleness and dashboard time while four nodes are killed in turn](kills.svg)

### Twenty minutes behind

With apply paused until 743M rows were pending, dashboard p99 was 94 ms and a query node held 11 GB, with a heap of 10 GB. A cold query node served in 22 s, apply caught up in 30 s,
and `verify` passed. The source's machine held only about 12,000 commits/s, so the newest rows were too old for two of the panels, and a sum over all pending rows did not finish in 60 s.

### A billion rows

The main job with 200 analysts for five minutes, on one source (`source.storage = dense`), six store machines, one apply machine, and two query machines of 8 cores. Each query node had
6 GB of disk cache and 6 GB of memory cache, and a billion rows took 15 GB in the store. About half of the source's rows lay on a memory-backed volume, because its disk was too small
([the journal](billion-rows.md)). In each run all 600 checked answers were right and `verify` passed.

| starting rows and variant | commits/s | dashboard p50, p99 | staleness p99 | cores: capture and apply, query | commit p99 | `verify` |
|---|---|---|---|---|---|---|
| 1,000M | 12,000 | 52, 101 ms | 1.2 s | 0.7, 2.5 | **358 ms**, which misses the gate | 308 s |
| 1,000M, amendments over all history | 6,000 | 52, 91 ms | 1.1 s | 0.5, 2.4 | 98 ms | 305 s |
| 400M, the same with random UUID keys | 4,000 | 51, 90 ms | 1.1 s | 0.4, 3.1 | 47 ms | 114 s |

## Sizing

Only cells marked **m** are measured, and those on 300M rows, not on 2 TB. [A billion rows](#a-billion-rows) were run at up to half the rate. The rest is extrapolated, and ten times Kestrel is beyond what one built-in source
or one PostgreSQL slot has been seen to deliver. Costs are S3's list prices for a month at a constant peak: $5 for a million PUTs, $0.40 for a million GETs, and $23 for a TB.

| | a tenth of Kestrel | Kestrel | ten times Kestrel |
|---|---|---|---|
| Commits/s, analysts, source data | 2,500, 20, 200 GB | 25,000, 200, 2 TB | 250,000, 2,000, 20 TB |
| Capture and apply | 0.4 cores | 0.8 cores **m** | 8 cores |
| Query nodes | 2 of 2 cores | 2 of 4 cores, using 3.2 **m** | 10 of 16 cores |
| Objects created a second | 11 | 11 **m** | 40 |
| Other requests a second | 220 | 800 **m** | 5,000 |
| Stored, at 15 bytes a row: tables, and 7 days of feed | 0.03 + 0.6 TB | 0.3 + 5.6 TB | 3 + 56 TB |
| Monthly cost: PUTs, GETs, storage | $140, $230, $15 | $140, $830, $135 | $520, $5,200, $1,360 |

## The store

These are single runs of `tidewater store bench`, and none had a wrong answer or a lost object.

Release 0.1.0 on one shared 32-core AMD EPYC machine, with 3 nodes and the `s3` delays:

| load or fault | result |
|---|---|
| `--put-rate 12 --get-rate 300 --miss-rate 500`: 50 MB/s in, 314 MB/s out | 2.2 cores for the three nodes, JIT compilers included. Absent keys: p50 34 ms and p99 131 ms, of which the delay is 27 and 114. |
| The leader is killed. | The slowest request took 1.1 s and 1.6 s in two runs. |
| The leader or a follower is paused. | 2.2 s in three runs: clients wait 2 s for the paused node before they try another. |

On separate virtual machines with TLS and no injected delay, loaded by 15 or 16 client machines. Their links were tunnels that use the node's own
cores, and processors differed by up to a factor of two. Puts and gets were measured apart, for 20 s each, on warm nodes.

| nodes | cores each | puts, MB/s | gets, MB/s |
|---|---|---|---|
| 3 | 2 | 139 | 618 |
| 6 | 2 | 199 | 617 |
| 12 | 2 | 341 | 1,067 |
| 24 | 2 | 512 | 1,723 |
| 100 | 1, and 2 on 24 of them | 1,276 | 2,813 |

With three nodes every read is local. With more, the node that is asked usually relays the bytes, and a put crosses the network three
times in place of two. At 100 nodes, one put in 300 timed out and was retried. In the first 20 s after all of them had started it was one in 17, at 540 MB/s.

| fault on those machines | result |
|---|---|
| One of 24 nodes is lost under 50 MB/s of puts and 320 MB/s of gets. | Its 2.1 GB were copied again within 4 s of the end of `store.repair_after`. The slowest request took 1.1 s. |
| The leader of 6, and of 12, is cut off from the other nodes for 30 s, and not from clients (release 0.1.0). | Slowest request 2.3 s and 3.0 s. It served again within 2 s of the healing. |
| All 3 nodes lose power under load, and start 4 s later (a build before 0.1.0, which opened its S3 port before it could serve). | Requests waited 30 s. |
