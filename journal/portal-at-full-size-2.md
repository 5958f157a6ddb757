# The portal at full size, with large work held back

## The questions

[The last runs](portal-at-full-size.md) passed no gate, and the model did not show why: it lacks the largest tenants, the peak's density and the network. So only the full size can answer these.

1. How long do the first indexes take, now that they are smaller and more uploads are open?
2. Once large work yields, pages are kept by column and masks last, at which load do tenants miss the gate? What do analysts and the largest tenants get, and are their answers right?
3. Do the answers a second stay level under overload? What do a killed, paused, cut-off or wiped query node, a killed committer and a killed leader of the source cost at the peak?

## The runs

**No step passed the gate.** The cluster now answers about 10,000 queries a second and stays near that under overload, but tenants' p99 is about 270 ms even at 2,500, and large queries fail once it is busy. Three of five runs collapsed, in part or whole, while nodes were cold.

| | |
|---|---|
| Data | `kestrel:20B:7`, 299 GB, written in 6.5 minutes. Indexes: invoices 24 GB, shipments 22, line items 162, and 26 for tracking codes. Templates' seed 20270110. |
| Machines | Virtual AMD EPYCs, 338 cores for the build and 282 to 290 after it. With 8 cores: 8 query, 12 apply (4 to 6 under traffic), 3 source and 3 for the load. The store had 3 voters of 6 cores and 112 nodes of one. A round trip takes 2 to 3 ms, and on a busy query node its tunnel and the machine's own agent take 1.1 cores. |
| Stolen time | None in a test of all cores at the start. Under traffic hosts took 7 to 17% of the query nodes' cores, and up to half of one's. We moved two query nodes and the load to other machines between runs. |
| Settings | Defaults, but `query.disk_cache = 20GB`, `tables.retention = 2m` and `changes.retention = 1m`. |
| Method | One training, and then each run from a copy of the store and source as it left them. Each figure is one step of 30 or 35 s. The builds and the hosts both changed between runs, **so no difference between them can be put down to one change.** From run 1 on, the load's clients send no `ROLLBACK` after a refusal. |
| Answers | Runs 1, 2 and 4: PostgreSQL agreed with all 1,012 sampled answers, and `verify` and the totals passed. Of those, 22 were analysts' and 25 of the 100 largest tenants'. It is given only windows of up to an hour, and a tenant of up to 1.2M shipments, so larger answers are still unchecked. Runs 3 and 5 were stopped before their checks. |

### Before the traffic

| phase | took | limit | half, 90%, all of the line items covered, s | machines: computing, stolen, idle | why the last were last |
|---|---|---|---|---|---|
| First indexes, `fefc02aa1` | **8.4 min**, from 14.5 | 1.6 min | 352, 439, 503 | 55, 5, 40, in one sample of 15 s | One share of 818M rows ended 43 s after all others. |

Shipments and invoices were covered after 122 s, and nearly all tenants' queries failed until then. A quarter did until the line items were. [Lighter builds](lighter-builds.md) has what changed.
Two rounds of shares each took over two minutes. In the sample, seven nodes were 70 to 90% busy and four about 25%. Stocking the keys for later commits was 17% of two nodes' samples.

### Under traffic

The limit is a p50 of 7 ms and a p99 of about 15, on 0.55 ms of a core for each query. "Cores" are those of the query nodes' processes, of 64. Times are in ms.

| run | offered | answered | p50, p99 | failed | analysts: p50, failed | cores | machines: computing, disk, stolen, idle | commits a second, p99 |
|---|---|---|---|---|---|---|---|---|
| 1, warm disks | 2,500 | 2,483 | 28, 680 | 0.2% | 3,355, 32% | 31 | 58, 2, 15, 26 | 25,902, 4,657 |
| | 5,000 | 4,844 | 23 | 2.1% | 48% | 38 | 73, 2, 7, 18 | 25,647, 3,582 |
| | 10,000 | 8,601 | 36 | 14% | 90% | 40 | 75, 1, 8, 15 | 25,362, 3,365 |
| | 20,000 | 9,665 | | 51% | 96% | 42 | 78, 0, 9, 12 | 25,258, 341 |
| 4, `8914e5a4c`, seven warm disks | 1,000 | 1,018 | 26, 3,580 | 0.4% | 443, 6% | 26 | 49, 1, 16, 34 | **9,975** |
| | 2,500 | 2,446 | 26, 269 | under 0.1% | 509, 5% | 28 | 54, 3, 14, 29 | **15,436** |
| | 5,000 | 4,709 | 54 | 6.3% | 40% | 36 | 64, 7, 17, 12 | **18,576** |
| | 7,500 | 7,222 | 44 | 2.9% | 60% | 40 | 72, 2, 14, 12 | **14,364** |
| | 10,000 | 9,650 | 39 | 3.0% | 72% | 42 | 76, 1, 10, 13 | **14,204** |
| | 30,000 | 11,101 | | 63% | 90% | 44 | 79, 1, 9, 11 | **20,123** |
| 5, from empty nodes | 2,500 | 1,720 | 1,609 | **31%** | 91% | 42 | 72, 1, 13, 14 | **17,575** |
| | 10,000 | 4,146 | | **59%** | 85% | 44 | 80, 1, 5, 14 | **18,634** |

Run 4 was **not at the peak**: the source's machines lost up to half of their cores, and commits queued for over a minute. Its first step also had one node with a full disk, by our mistake, and at 5,000 another waited for its disk for 46% of the time.
In run 1 the source took the peak, but the machine of its writers lost 41%. Staleness had a p99 of 1.7 to 2.3 s in run 1, and up to 3.3 s in run 4, or 8.7 in its first step.

"Answered" goes by when queries were due. Under three times the most, those that ended each second fell from 10,900 to 7,700, which is **71%, against a target of 90**. After it, refusals took about 20 s to end, against 10.

### Who is slow

| p50, p99 by the tenant's rank | share of queries | at 2,500 a second, run 2 after its stall | at 10,000, run 4 |
|---|---|---|---|
| to 10 | 0.01% | 70% failed | none asked |
| to 30 | 0.02% | 1,560, 17% failed | 57% failed |
| to 100 | 0.06% | 615, 1.6% failed | 64% failed |
| to 300 | 0.2% | 180, 6,816 | 37% failed |
| to 1,000 | 0.7% | 74, 1,110 | 22% failed |
| to 3,000 | 2% | 35, 706 | 14% failed |
| to 10,000 | 7% | 21, 365 | 8% failed |
| the rest | 90% | 14, 203 | 37, 2.2% failed |

| what stands in the way | the measurement | to try |
|---|---|---|
| **A tenant's row costs 127 ns, where the limit is 8.** | The mean query reads 31,000 rows in 3.9 ms of a core. Four templates that join line items are a third of that time, at 80 to 140 ns. At 10,000 a second tenants' queries are two thirds of all samples, and large work a tenth. | Read a tenant's parents once, not for keys and again for columns. Keep a page's mask while nothing in it changes. Fewer runs: a query meets 23 of line items and 14 of each other table. |
| **The profile is flat.** | Masks of pages 6%, calls through interfaces 3.7%, reading pages' files 3.1%, translating 2.7%, forwarding 3.5%, following commits 4%, the collector and the compiler 3.6% each. Opening a tenant's scans, with the parents that it reads, is over 13%. | No one change will give the factor of two to three that the gate needs. |
| **A page's nine panels arrive together, on one owner.** | Ranks 100 to 3,000 are 3% of the queries, and 17 to 70% of theirs take over 100 ms on a cluster that is a quarter idle. | Share the parents' scan between a page's panels. |
| **Large queries get only what is left.** | Analysts cost 13 ns a row. At 10,000 a second large work gets about 4 cores, and the study allowed it 9 at 8 ns. One join of line items by `updated_at` reads 3 billion rows. | Cheaper tenants leave it room. That join needs apply's key runs on the query nodes. |
| **The largest tenants come from the store.** | Missed pages are 22 to 31 MB/s on each node. | Keep them in stripes on all nodes. |
| **One stolen machine sets the tail.** | In run 1 one owner that lost 25 to 60% had nearly all of the smallest tenants' refusals up to 5,000 a second. | It now hands tenants to second owners. Run 4 had no such owner stand out, which does not prove that. |

### Faults

Run 2, at 2,500 queries a second and 20,000 to 24,000 commits. Each fault lasted 5 to 12 s. The last column is the worst p99 of any 10 s, for which the targets are 2,000 and 150. Without a fault it was already over 150.

| fault | tenants' queries that failed | one node's clients; all others' |
|---|---|---|
| A query node killed, and started | under 0.1%, and 0.1% in the next step | 3,908; 302. In the next step, **10,000**; 285 |
| Paused | under 0.1% | 2,063; 176 |
| Cut off from the other nodes and the store | under 0.1% | 1,305; 201 |
| The committer killed | under 0.1% | 460; 256 |
| The source's leader killed | under 0.1% | 783; 259 |
| Two killed, and one of them wiped | under 0.1%, and **0.6%** in the next step | 917; 560. In the next step, **10,000** for both |

Coming back costs more than going away. Around the source's failover, staleness reached 8 s. Not run at this size: DDL, a restart of all in turn, 30M pending rows on purpose, and going to 16 nodes.

### Three collapses of cold nodes

- **Run 2 began with empty query nodes, and one stayed at all of its cores for 140 s,** while its tenants' queries, 11% of all, timed out. From a dump we guessed that [queries held the tail's turn](scans-at-the-peak.md) while they queued for a core, and changed that.
- **Run 3 collapsed for five minutes,** and failed 57 to 98% from 2,500 a second on. Reads of the one object that has the history's deletes timed out, and store nodes stopped answering. In run 4 one of those had 1,008 connections. By the code, each query of a restarted node fetched its own copy of each file's deletes.
  Apply stood still too, 117M rows came to be pending, and so the tails were dropped. It recovered by itself. A node now fetches each vector once. The cliff at [about 70M pending rows](tail-at-the-peak.md) remains.
- **Run 5, `0977a81d4`, had both changes, began empty, and was worse than run 2.** The store answered and apply kept up, but two or three query nodes stayed at all of their cores for the whole four minutes.
  One was still there after the traffic, and over half of its samples were making the sieves of files' deletes. Every query that lacked a sieve made its own, and counted its stretches with two searches each. Since the fetch is shared they all begin together, which may be why it was worse.

A sieve is now made once, and counted in one pass. **That has not been run at this size,** so the target of two minutes from empty nodes is missed as far as we know. In run 2 the other seven had a median under 20 ms after a minute.
