# Nodes for analyses

**Problem.** At a tenth of the full size, 10,000 tenants' queries a second held by themselves, and collapsed beside five analyses a second. [Bounds on scans](portal-on-many-nodes.md#the-third-cluster) had not helped.

## What took the tenants' time

Eight query nodes of 8 cores, virtual Zen 4, with 25,000 commits offered each second. Without analysts a node took 3.8 cores, and with them 7.3. That was so at 5,000 queries a second too, since large work fills what is free.

| a node beside analysts, by profile | share of its process |
|---|---|
| Sessions, nearly all for tenants | 24% |
| The store's client, fetching ahead, and loading and advancing slices | 23% |
| The collector | 17% |
| Shapes, over half of it for finding old rows | 14% |
| Scans for the worker, which their bound held to a quarter of a core | 5% |

The bound covered the smallest part. Stacks of queries that had waited over 40 ms showed most of them behind the newest batch, which was not fetched yet, or behind another query that was.

## Options

| option | result |
|---|---|
| All nodes do everything, with bounds | The rows with 0 below. `query.analysis_nodes = 0` keeps it. |
| Threads of low priority. Not built. | They share the heap, the link and the caches, and a starved one holds up a safepoint. |
| A second process on each machine. Not built. | It would follow the log twice, at over a core, and halve both caches. |
| **Some nodes give up their tenants** | The rows with 2. A share of zero and handovers existed already. |

Each row is one run of 50 to 120 s. All but the first went on from the data of the one before, and checked no answer. The last three had only two source nodes, which missed the commit gate.

| queries a second | nodes set aside | what else differed | tenants' p99, ms | analyses that failed |
|---|---|---|---|---|
| 10,000 | 0 | `97d640d5`, 18,000 commits | 4,747, and **collapsing**. 602 answers were right. | 45% |
| 10,000 | 0 | No analysts; the faults below mended | 39 to 75 in four tens of seconds, and up to 926 in those with a profiler attached | |
| 10,000 | 0 | Shapes rest | **Collapsed** | 74% |
| 10,000 | 2 | A silent node's analyses ran elsewhere | **Collapsed,** twice | 70% |
| 10,000 | 1 | The same, with no second copies | **Collapsed** | 75% |
| 5,000 | 0 | All that follows | 136, with a median of 19, on 47 cores | 27% |
| 5,000 | 2 | The same processes | 108, with a median of 12, on 32 cores | 42% |
| 10,000 | 2 | The same processes | **178,** with a median of 13, on 36 cores. None failed. | 50% |

So the tenants gain and the analysts lose. The 100 largest tenants' p90 went from 7.5 to 1.5 s at 5,000. What is left of the tail is mostly that of the two nodes' own clients, at 225 to 380 ms, against 80 to 130 without the worst node.
Those two run at 7.4 cores, pause for up to 120 ms, and now and then fill their heaps and stop for over a second. Having them turn their clients away would end that, but a client that knows only one host would lose it.

**What failed.** At first an analysis went to another node whenever its own fell silent, as a tenant's query does. Each pause of 50 ms then sent all that were under way to the dashboards' nodes, which built shapes for them. Now it waits until the connection ends.
A young generation of 1% with a goal of 10 ms halved G1's pauses without analysts, but beside them the pauses took twice the time in all. It was not kept. ZGC on two nodes showed no gain that one run could tell.

## A checked run with faults

`004a2e24` with default settings, on Zen 5. Over 2 billion rows, 10,007 tenants' queries a second had a median of 17 ms and a p99 of 229, and none failed. In each 10 s before the faults the p99 was 85 to 488 ms, and in the faults up to 2.3 s for that node's clients and 807 ms for the others. The 100 largest tenants had a p90 of 1.4 s, and 2% failed, as did 36% of analyses. Commits had a p99 of 16 s, and staleness of 1.7 s. All 522 sampled answers were right, and the query nodes took 35 of their 64 cores. Both nodes went aside by themselves, in the first half minute of training.
All 522 sampled answers were right, 38 analyses agreed with scans, and no position went back. So the answer to [question 6](portal-on-many-nodes.md#questions-for-more-machines) is yes. The ten largest tenants' answers are not checked.

Training ended with a third of the tenants' loads still to do. Three of the six owners' hosts took 18 to 38% of their cores. A profiler ran on one node for analyses for 20 s, between the first two faults.

| at second | fault | worst p99 of 10 s, in ms: on one node | on the others |
|---|---|---|---|
| 0 to 120 | None | 102 to 1,073 | 78 to 157 |
| 130 | An owner paused for 12 s | 2,296 | 807 |
| 170 | An owner cut off for 15 s | 2,238 | 647 |
| 215 | A node for analyses killed, and started 10 s later | 324, and 1,265 half a minute later | 179 |
| 265 | An owner killed and wiped, and started 8 s later | 177 | 120 |

| what limits it | evidence | next step, not tried |
|---|---|---|
| One node for analyses stopped six times, for a full collection of a second. Two of those fell into the first two faults, which probably explains the 807 and 647. | 11 of its 19 GB were live. About 350 MB became old each second, and marking took 6 to 8 s on two threads. | Four marking threads would leave about 2 GB more room. They also take half the cores, so they need a run of their own. |
| Those nodes' cores are full, so analyses queue. | Shapes took 57% of the Java samples, and masks of replaced rows 34%, mostly for shapes. | A shape that has rested asks at an older batch, for which the seven shared masks probably hold none. Shapes could rest in step. |
| The built-in source once fell 16 s behind, and took 80 s to catch up. | Its leader did not change. Otherwise, sampled seconds had a p99 of 21 to 386 ms. | Not traced. The leader has [no core to spare](portal-on-many-nodes.md#questions-for-more-machines). |

At one node's 0.5 ms for a query, the tenants need 5 cores. The eight nodes took 35, so the run is seven times above what its tenants alone would cost.

## Other faults that these runs found

None was timed by itself.

| fault | change |
|---|---|
| A tenant's query that joined its lines to its lines by category had the table indexed as its own child: 23 GB, and 9 cores of apply. Loading tenants from that index then filled every heap with 18 million pages' descriptions. | A column that is no key never leads from a table to itself. A search whose descriptions do not fit the statements' memory is refused. Two different tables that are joined by such a column can still get such an index. |
| Three searches whose proof failed, among a million, had shipments and invoices indexed a second time. | They must be one in nine. |
| `79358a01` ruled out no page, since its condition was dropped on the way. | It is passed on, and its test now counts the pages. |
| Each shape searched all recent row groups four times a second, however seldom it was asked. | It rests for up to 4 s. |
| Shapes never gave back the arrays of the groups that they read: 9% of all garbage. | They do. |
| One thread fetched batches and made masks for large scans, so tenants waited for those. | Each has its own. |
| The built-in source's leader grew by a gigabyte a minute, to 21 GB. A trim of the C heap gave back 9. | It trims every 5 s. |

A source node that was replaced under load later filled its disk, with 4.6 GB more than the others. That was not traced.
