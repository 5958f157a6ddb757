# The portal on many nodes

## Questions for more machines

**1. What sets the commit p99 when the source has three machines?** It was 102 to 313 ms at full size, with stalls that nobody traced. On 32 cores three source nodes share one disk and no network,
and compete with the mirror for cores, so a run there cannot tell. The smallest cluster that can: three source machines, one for the writers, one each for apply and queries, and three small ones for the store.

The answer is the leader's host. Two runs at `fd1793e7`, on 50M rows with 5 analysts, logged each machine's stolen time, its longest hiccup, its retransmissions and its pauses, each second.

| the leader's 8 cores, over tens of seconds | commits a second, of 25,000 offered |
|---|---|
| Under 0.1 stolen | 26,000 to 37,000, while a queue was worked off |
| 0.3 to 0.7 | 21,000 to 26,000 |
| 1.5 to 3.6 | 10,000 to 19,000 |
| The second run, with 0.8 to 1.7 throughout | about 19,000 |

The followers used 1.5 to 3.7 cores, and the writers 2 to 3. No hiccup passed 30 ms and hardly a packet was sent twice. Log entries took up to 135 ms, and the collector's pauses up to 70, once the first seconds were over.
So the leader needs 5.8 cores at the peak, cannot use the last 1.2, and falls behind as soon as its host takes half of one. Its profile is flat: statements 28%, storing rows 14%, sockets 12%, compressing the log 7%.
Nothing was changed. A leader could hand over when its time is stolen, but a change of leader itself costs a minute of queue at the peak.

**2. Does a tenth build its runs and serve the portal at the peak, and what do more query nodes add?** On 32 cores, 100M rows, the peak and 3,000 queries a second already took 23 cores, and the source fell behind.
A tenth with its runs needs 200 to 300 GB of disk, and that machine has 80. The smallest cluster: three source machines, one for the writers, a driver of 4 cores, four each for apply and queries, and 18 small ones for the store.
Four more query nodes join only for the last part of the question.

[The runs](#a-tenth) answered that, and ended in two collapses: beside analysts, and after two nodes were killed.

**3. Do the fixes for those collapses hold, and are the answers right at a tenth?** Both came from full links, disks and heaps of 19 GB, which small nodes on one machine did not reproduce, and no run had reached its checks.
It takes the same cluster, with eight query nodes.

**4. With scans bounded on the link and the cores, do tenants keep their p99 beside analysts, and if not, what do they wait for?** One machine has no link to fill, and no room for heaps of 19 GB. It takes the same cluster again.

**5. Beside analysts, what still takes the tenants' time at a tenth, and at which rate of commits does every gate pass?** The last three fixes never ran beside analysts, whose windows hold 14M shipments only at this size.
It takes the same cluster. Each change is tried on the data that the first run leaves, so that the indexes are built only twice.

[Nodes for analyses](analysis-nodes.md) has the answer. The one run of that design which checked its answers was lost before it was read, and its machines stood idle until they timed out.

**6. With nodes set aside, are the answers right at a tenth, also through faults?** No run of that design has reported its checks, and it starts by itself only beside scans of this size.
One run on 35 machines with 176 cores: three source, eight query, four apply, 18 for the store, and two for the load.

## A tenth

`kestrel:2B:7` is 1.96 billion rows in 31 GB. All machines were virtual Zen 5 with 24 GB of disk, and their hosts took up to 1.3 of a query node's 8 cores. Traffic goes through tunnels that use those cores, and a round trip takes 2 ms.
Retention was one minute. Each row is one run. Those marked † used the benchmark's clients alone, on the data that the run before had left, so they checked that no position went back, and no answer.

| commit | query nodes | offered | result |
|---|---|---|---|
| `84c71775` | 4 | training | **Collapsed.** Nothing was built in 130 s. Tenants' scans, some of them spread, flooded the store, whose five voters of 2 cores went through 20 elections. |
| `dfd384a7`, three voters of 6 cores | 4 | training | Shipments had runs after 32 s, invoices after 60 and line items after 170. Those were merged by 325 s, and tenants loaded by 370. Nearly all queries failed for 50 s, and those of line items until 170. |
| the same | 4 | the peak, rising to 5,000 | A p99 of 55 ms up to 3,000. Then it **collapsed** under 2.4 GB/s of garbage, with Shenandoah at 41% of the processor and pauses of up to 1.2 s. Apply took 4 cores in all. |
| `ae05d8ea` †, one collector on each | 4 | the peak, 5,000 | p50 13 ms, and a p99 of 118 to 338 in each 10 s. |
| the same † | 4 | and 2.5 analyses | 87% of the analyses timed out, and the tenants **collapsed** within 45 s. |
| the same †, ZGC | 8 | the peak, 10,000 | For 65 s: p50 10 ms, **p99 47**, none failed, 3.3 cores a node. The 100 largest had a p90 of 0.7 s. |
| the same † | 8 | and faults | See below. |

| fault, at 10,000 queries a second | worst p99 of 10 s for other nodes' clients | for its own |
|---|---|---|
| A query node paused for 12 s | 107 ms | 10 s. The benchmark's client could not close its TLS connections, and now can. |
| One that lost 5% of its packets | 84 ms | 394 ms |
| A store node paused | 51 ms | |
| A query node's disk at 20 operations a second | 119 ms at one driver. The other saw 2.7 s on all nodes, while the source changed its leader and the writers on its machine logged in again. | |
| Two query nodes killed, 3 s apart | 207 ms, and 20 s later a **collapse** that lasted: the rest loaded new second copies at up to 230 MB/s. | 2.7 s |

### The collector

Four nodes shared 5,000 queries a second, each with another collector, for 45 s and then for 40 s beside analysts. Their machines and tenants differ, so a tenth is noise. Heaps were 19 GB, of which 8 to 10 were live.

| | the node's cores | the collector's | pauses | beside analysts |
|---|---|---|---|---|
| Shenandoah, four threads | 4.3 | 0.85 | p90 6 ms | Four collections that stopped everything, for up to 424 ms |
| Generational Shenandoah | 4.6 | 0.82 | p90 11 ms | Three, for up to 216 ms |
| ZGC | 3.0 | 0.31 | p90 4 ms | 317 stalled allocations |
| **G1** | 3.0 | 0.36 | 25 ms each second, 40 at most | Three a second, 95 ms at most |

ZGC has the best tail until garbage comes fast, and every node stalled in the collapse after two kills. Its nodes took 37 to 82 s to start, and its heap is shared memory, which `MemoryGuard` would have to count apart.
G1 only gets slower. One or two nodes keep Shenandoah, since the five panels' p99 of 10 ms allows no pause of 25.

### The second cluster

Its processors were an older generation, whose source held 14,000 to 25,000 commits a second. So it does not compare with the first, and **G1 has not been timed against ZGC on like machines**. Its pauses here were 32 to 39 ms, about once a second.

| commit | offered to 8 nodes | result |
|---|---|---|
| `ce521ca8` | the peak, 10,000, and 5 analyses | **Collapsed:** 75% of the tenants' queries timed out. Line items had never been loaded ahead. The pass began when their index was complete, skipped it for its 124 runs, and did not come again after the merge. The final check then lost its connection to a node that shed its clients, so no answer was checked. |
| `533878d6`'s forerunner †, with that mended | 14,000 to 20,000 commits, 10,000 | A p99 of 106 to 235 ms in each 10 s, at 4 cores a node, while second copies still loaded. |
| the same † | and 5 analyses | **Collapsed** within 20 s. 88% of the analyses were refused or timed out. Their scans were only 8% of a profile and store requests 15%, but pauses took 9% of the time. Neither the link nor queries that are not spread are limited. |
| `533878d6` | 12,000 commits, 7,000, with faults | p50 14 ms, **p99 132**, and none of 1.25M failed. The 100 largest had a p90 of 0.6 s, and five queries of the ten largest timed out. **All 531 answers that were checked were right,** and every other gate passed. |

In the last run the p99 of each 10 s was 96 to 151 ms before any fault. One query node was then paused for 12 s, and two were killed together 70 s before the end. The worst for other nodes' clients was 186 ms, and for a failed node's own 2.1 s.
Its runs were merged after 323 s, with 73 GB written, and nearly all tenants loaded after 540. Apply took 2.7 cores, and 15.3 objects were created a second, against a limit of 15; at the peak, 4.3 and 16.8.

**What limits it.** A node that answers 1,250 queries a second has half its cores idle, and three round trips are 6 ms of the median. The tail probably comes from large tenants' bytes on the link, and from pauses. That was not traced.
Not run: one node at this size, so no gain of eight over one; DDL, a rolling restart, a wiped or cut-off machine, and 90% amendments.

### The third cluster

All Zen 5, with G1 and 10,000 queries a second at the peak. No change was measured by itself.

| commit | analysts | result |
|---|---|---|
| `7dd3a9ac`, with scans bounded on the link and the cores | 5 | A p99 of 180 to 480 ms for 115 s, and then a **collapse**. 72% of the analyses failed. 580 answers were right. Without commits, analysts and preloading took 3.5 cores a node, and made 1.8 GB/s of garbage. |
| the same † | 5 | **Collapsed.** Up to seven eighths of the slices on disk had gone, and one host stole 3 cores. Planning joins across tenants through the child index took 8% of the processor. `d05470df` ends that. |
| `d05470df`'s forerunner †, from cold nodes | 5 | **Collapsed,** even at 300 queries a second: tenants' loads decoded directories into 3 GB/s of garbage. `79358a01` aims at that; the cause is not proven. |
| `047c1835` | none | **Collapsed.** Training ended before the merge, so cold tenants lay in 124 runs each, and the store was flooded. 157 answers were right. |
| `ca1becda`, whose training waits for the merge | none | p50 11 ms, **p99 92**, none failed, and 51 to 129 in each 10 s. The source took only 22,900 commits a second, and missed its gates. 603 answers were right. |

So the answer to question 4 is no: bounds alone do not protect the tenants. The last commit never ran beside analysts, and the full size was not tried.

## Five panels, against 0.4.0

`bench --start-rows 3M --warm-up 40s --duration 20s` on one machine of 32 cores, in this order. All 3,600 answers were right.

| commit | dashboard p99 | commit p99 | query cores | seconds that its CPUs waited for the host |
|---|---|---|---|---|
| `bc70a27d` | 12.4 | 3,265 | 3.8 | 333 |
| `aa618c06` | 13.2 | 334 | 4.2 | 652 |
| `bc70a27d` | 10.3 | 70 | 2.9 | 73 |
| `aa618c06` | 8.9 | 68 | 3.4 | 33 |
| `bc70a27d` | 8.5 | 42 | 2.8 | 19 |
| `aa618c06` | 13.9 | 111 | 3.8 | 261 |

The p99 follows the host more than the commit. The query nodes take about half a core more than they did.
