# The portal at full size, for the release

## The questions

[The last runs](portal-at-full-size-2.md) passed no gate, and three of five collapsed on cold nodes. The model lacks the largest tenants, the peak's density, the network and the deletes of 20 billion rows. So only the full size can answer these.

1. Do eight empty query nodes now warm without a collapse, and how soon?
2. With cheaper scans and a share for large work, at which load do tenants miss the gate, and what do analysts and the largest tenants get?
3. Do sixteen query nodes serve 1.8 times as many, and does any query fail while they join and leave? What do a restart of all in turn and overload cost?

## The runs

**No step passed every gate.** Empty nodes no longer collapse, and tenants' p99 is 90 to 200 ms up to 5,000 queries a second. The nodes are full at about 10,000, and large queries fail long before that.

| | |
|---|---|
| Data | `kestrel:20B:7`, 299 GB, written in 6 minutes. Indexes: invoices 24 GB, shipments 22, line items 162, and 13 for tracking codes. Templates' seed 20270110, as before. No other seed was run. |
| Machines | Virtual, with 338 cores for the build and run 1, and 274 to 282 after it. With 8 cores: 8 query, 12 apply (4 under traffic), 3 source and 3 for the load. The store had 3 voters of 6 cores and 112 nodes of one. A round trip takes 2 to 3 ms. No machine was replaced for its stolen time. |
| Settings | Defaults, but `query.disk_cache = 20GB`, `tables.retention = 2m` and `changes.retention = 1m`. |
| Method | One training, and then each run from a copy of the store and source as it left them. Each figure is one step of 30 s, after 70 s of traffic. In runs 1 and 3 the query nodes began empty. In run 1, one or two were profiled at 7,500, 12,500 and 36,000. |
| Answers | Runs 1 and 3: PostgreSQL agreed with all 583 sampled answers, and `verify` and the totals passed. Of those, 20 were analysts' and 23 of the tenants of rank 11 to 100. The ten largest, and windows of over an hour, are still unchecked. Run 2 was stopped before its checks. |

### Before the traffic

| phase | took | limit | half, 90%, last, s | machines: computing, stolen, idle | why the last were last |
|---|---|---|---|---|---|
| First indexes, `064e73b39` | **6.8 min**, from 8.4 | 1.6 min | 249, 374, 405, of the line items | 38, 4, 57 and 60, 5, 35, in two samples | Two rounds of twelve shares, of about 130 s each. |
| From empty query nodes to all their pages, run 3 | **3.5 min** | 1 min | 169, 199, 207, of the nodes | 57, 10, 32, in its last minute | The two last lost 9 to 35% of their cores to their hosts. |

We did not change the build, so its gain is not ours to claim. In thread dumps most of a share's threads waited for the store's reads, and no node uploaded while it read. The peak's writes were not running.
A query node takes 14 GB of pages at 110 to 170 MB/s. Tenants' queries began about two minutes after the nodes, at 200 a second, and none of them failed.

### Under traffic

The limit is a p50 of 7 ms and a p99 of about 15, on 0.55 ms of a core for each query. "Cores" are those of the query nodes' processes, of 64. Times are in ms.

| run | offered | answered | p50, p99 | failed | analysts: p50, p90, failed | 100 largest: p50, failed | cores | machines: computing, disk, stolen, idle | commits a second, p99 |
|---|---|---|---|---|---|---|---|---|---|
| 1, `13499ca81` | 2,500 | 2,463 | 14, **97** | none | 174, 1,085, 4% | 225, none | 24 | 45, 1, 7, 47 | 21,739, 10,052 |
| | 5,000 | 4,978 | 17, 199 | none | 486, 2,488, 2% | 630, 7% | 32 | 65, 1, 5, 29 | 24,820, 10,666 |
| | 7,500 | 7,552 | 21, 289 | 0.01% | 1,729, 28% | 976, 16% | 41 | 79, 2, 2, 17 | 25,867, 10,150 |
| | 10,000 | 9,957 | 27 | 1.1% | 2,910, 32% | 6,193, 44% | 43 | 83, 1, 3, 13 | 27,155, 8,176 |
| | 12,500 | 10,651 | 32 | 15% | 56% | 51% | 44 | 85, 1, 2, 12 | 23,330, 10,199 |
| | 36,000 | 15,013 | | 58% | 72% | 88% | 43 | 84, 1, 2, 13 | **14,191**, 35,553 |
| 2, the same with ZGC, warm disks | 2,500 | 2,498 | 17, 204 | none | 615, 3,641, 2% | | 31 | 59, 1, 9, 31 | 24,998, 533 |
| | 5,000 | 5,000 | 16, 147 | none | 663, 8,389, 10% | | 37 | 71, 1, 2, 25 | 24,794, 292 |
| | 10,000 | 8,634 | 43 | 13% | 7,143, 48% | | 45 | 85, 1, 4, 10 | 25,014, 253 |
| 3, `bd15ff8ca` | 2,500 | 2,504 | 15, 140 | none | 258, 1,652, 4% | 472, 2% | 29 | 57, 1, 6, 37 | 25,365, 3,176 |
| | 3,500 | 3,509 | 16, 111 | none | 326, 1,348, 2% | 339, 4% | 30 | 60, 1, 4, 35 | 24,231, 4,147 |
| | 5,000 | 5,048 | 15, 128 | none | 346, 1,989, 2% | 363, 9% | 32 | 62, 1, 4, 34 | 22,898, 6,607 |
| | 7,500 | 7,579 | 24, 424 | 0.01% | 2,589, 21% | 1,377, 18% | 41 | 80, 1, 3, 16 | 24,586, 6,939 |
| | 10,000 | 9,635 | 33 | **3.3%** | 5,603, 40% | 3,990, 35% | 44 | 82, 1, 5, 12 | 25,202, 7,164 |
| | 12,500 | 11,190 | 38 | 10% | 52% | 53% | 43 | 82, 1, 5, 12 | 25,103, 6,775 |
| | 36,000 | 8,737 | | 76% | 82% | 91% | 38 | 73, 2, 12, 13 | 25,305, 6,328 |

Run 3 has further changes to scans and groupings, and **shows no gain over run 1** beyond the hosts' noise. Staleness had a p99 of 1.7 to 2.6 s in these steps. Once the source is behind its open-loop writers, it hardly catches up, so commits wait for seconds.

**Overload.** In run 1 the answers stayed level, but commits had fallen to 14,000. All but one refusal came within 10 s of its end. In run 3 one node lost 57% of its cores during that step. The answers fell to **78%** of the most, and refusals took **15 to 20 s** to end.

**ZGC lost.** It had no pauses, where G1's take 1 to 3% of the time and 35 ms each. But the nodes used 5 to 32% more of their cores and were full sooner, and five of eight logged 148 to 1,515 stalled allocations. Its heap had no huge pages, which is Linux's default.

### What stands in the way

| | the measurement | to try |
|---|---|---|
| **A tenant's query costs about 3.5 ms, where the limit is 0.55.** | From 5,000 to 7,500 a second the nodes took 8 to 9 cores more. Of a full node's samples, tenants' runs are 44%, and the work around them on the asking node 11%. No method has over 2%, but for reading pages' files at 4%. | [Sharing between panels](sharing-between-panels.md) and [grouping by codes](grouping-by-codes.md) gained 25% of the scans and 15% of a query on the model. The gate needs a factor of two more. |
| **The disks hold too little.** | Each node has 17 GB of its 26 GB of pages, and 4 GB of columns. So it fetches 45 to 110 MB/s in about 1,000 requests, at 65 ms each. That is 12% of its samples, and 13 to 30% of the slowest queries' waits below 7,500 a second. | Fewer, larger requests. Smaller pages for line items. |
| **Everything else takes 15 to 27 cores before the first tenant.** | By extrapolation from 2,500 and 5,000 a second. It is large queries, their fetches, and following commits. | |
| **Large queries want more than their eighth.** | [About 12 cores](large-work.md). Two groupings of 30 days of invoices read 600M rows, at 5 to 8 s of a core each, and fetch them again. One join of line items by `updated_at` reads 3 billion. | Keep finished days' groups. Give query nodes apply's key runs. |
| **Middling tenants are slow on an idle cluster.** | At 5,000 a second, ranks 101 to 1,000 are 1% of the queries, and 36% of theirs take over 100 ms. So do 1.2% of the smallest tenants'. | |
| **The built-in source has no headroom.** | Its leader is 80% busy at the peak, and hosts stole 2 to 17% of the source's cores. | |

### From 8 nodes to 16

In run 1, at 5,000 queries a second, eight empty nodes joined at once. Clients stayed on the first eight. **Both targets were missed.**

| | |
|---|---|
| Joining | The first took its tenants after 110 s, and the last after 230. Meanwhile the p50 rose from 18 ms to 43 to 92, and **0.4% of the queries failed.** The slowest waited mostly for the store, which sent three times its usual bytes. The old nodes fetched half as much again as before, and we do not know why. |
| With 16 | 12,900 answers of 15,000, 13,700 of 20,000 and 18,300 of 30,000. That is at most **1.2 times** the most of eight. But only the last step had nearly all of them serving, their code was not yet compiled, and two lost a third of their cores. |
| Leaving | All eight stopped at once. Five queries failed in the next 40 s. |

### Faults

Run 3, at 2,500 queries a second and 21,000 to 25,000 commits. No tenant's query failed, apart from the 100 largest's. The targets for the worst p99 of any 10 s are 2,000 ms for one node's clients and 150 for all others'. Without a fault, the others' was 79 to 112.

| fault | one node's clients; all others' | in the next step, as it came back |
|---|---|---|
| A query node restarted | 948; **300** | 351; **223** |
| Killed, and started after 8 s | 436; **168** | 291; **161** |
| Paused for 8 s | **2,370**; **161** | 175; 79 |

The killed node took its tenants back during the pause's step. A node that came back gave its clients a p99 of 10 s before it [warmed up first](warming-up.md). It now takes clients 41 s after its start. Not run at this size: DDL, a restart of all in turn, and 30M pending rows on purpose.
