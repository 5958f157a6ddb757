# Spreading a query over the query nodes

## The problem

Only plain totals of one table used more than one node. Any grouping or join ran on the node that was asked, and needed all its columns in that node's cache.
The portal's analysts and its largest tenants ask such queries, over 7 million to billions of rows, and a node gives heavy queries a quarter of its cores.

## What a part is

| option | for | against | |
|---|---|---|---|
| The statement's text and meaning, which the peer translates | The peer has the whole plan. | Every node translates and divides each new query, and all must come out alike. | Not built |
| SQL and splits | Runs at any position. | A split knows no index, tenant run or join filter, and may not use cached masks. | Kept for plain totals, which need none of those |
| SQL, scan requests and a position | Policies, settings and parameters are already in it. The peer's scans have all their usual means, so a large tenant is divided through its runs with no further code. | The peer must have that snapshot. | Chosen |

A peer keeps snapshots for a few seconds. A long query's last parts come later than that, and so may its first, if it has queued. So it asks all peers to hold its snapshot before it queues.

## Dividing

The pass restricts one scan, and follows it upwards for as long as the parts' rows add up to the whole's. It needs no rules for which other tables may get the same range.
`Pushdown` already says of each scan that its rows matter only if they have a partner in another, across outer joins, subqueries and barriers, and such a scan gets the range.

- **Floats** are sent as the integer pieces that an exact sum is made of, so they are still rounded once.
- **Errors.** A part can compute a value that the whole never would, such as the select list of a row that loses the merge. Rather than tell those apart, any error runs the query whole.
- **A side that every part reads** must be the same in all. A `LIMIT` or `row_number()` there could break ties differently on two nodes, so it ends the division.
- **The size of partial results** is not estimated, since files have no counts of distinct values. A part stops at 4 bytes of result for each row read. The node then tries the next division, usually by hashes, and remembers.

Ranges are quantiles of the keys, and range *i* goes to node *i*. A sliding window moves the cuts slowly, so nearly all rows stay with their node from one run to the next.
A fixed grid would also keep them there between different windows. But it needs thousands of ranges in a filter to serve both five minutes and 30 days, and fails on sparse keys. It was not built.

The first version took quantiles from files' bounds. In a lived-in history one file held the last 15 minutes' 813,000 shipments, so a window of five minutes lay within one range of three. The cuts now look into the row groups of large files.

## The portal's analysts

From `EXPLAIN` on a lived-in history of 50M rows with three nodes. The last 15 minutes have the same 0.8M shipments and 18M line items at every size.

| templates | what can serve them |
|---|---|
| `ops_pulse`, `ops_top_customers`, `ops_goods`, `ops_month`; in parts `ops_versus_yesterday`, `ops_over_limit`, `ops_leaders`, `ops_today_so_far` | A shape, once it pays. Until then `ops_goods` and `ops_month` were spread, and the others were too small. |
| `ops_revenue`, `ops_held`, `explore_shipments`, `explore_goods` | No shape, or never seen before. Spread by key ranges. |
| `ops_gone_quiet`, `ops_unbalanced` | No shape. They can be divided, and were too small. |
| `ops_handling_time` | No shape. Only hashes divide its percentiles, and it has few groups. |
| `explore_shipments` with a percentile | One node. Over 24 hours at full size it will take many seconds, in a long query's place. |
| `ops_gate_scans`, `ops_claims`, `ops_find_shipment` | Java |

`ops_depots`, `ops_backlog`, `ops_emissions` and `ops_lanes` were not looked at. The largest tenant's joins to its 6M line items were all spread by key ranges, through its runs.

A query of many short parts would never count as long, and would take the heavy lane's places turn by turn. So the parts of one with over 32M rows for each node go straight to the places for long queries.
A query that waits for its parts holds no place, or two nodes could wait for each other.

## Four nodes against one

A lived-in history of 80M rows (72M line items), with no writes, indexes, shapes or result cache, and S3's latency. Each query node had a 14 GB heap and was pinned to 4 of one AMD EPYC machine's 32 cores.
Then three nodes were stopped. Times are in ms: the best after the first run, of four runs on four nodes and two on one, and of two and one for the last row. The host was shared, and repeats differed by up to a factor of two.

| query | one node | four | gain |
|---|---|---|---|
| Line items by category | 1,045 | 670 | 1.6 |
| Joined to shipments, by region and category | 1,978 | 873 | 2.3 |
| Joined to shipments and customers, the top 20 customers | 1,394 | 437 | 3.2 |
| By shipment, the top 10 | 790 | 484 | 1.6 |
| The top 10 by an expression | 1,218 | 567 | 2.1 |
| The last five minutes, joined, with an average of floats | 838 | 418 | 2.0 |
| A percentile of 3M shipments by depot, by hashes | 454 | 294 | 1.5 |
| Distinct customers of 3M invoices by day | 110 | 132 | 0.8 |
| The join by region and category, with a memory cache of 100 MB | 5,099 | 1,896 | 2.7 |

**The target of 3 is met by one query only.** The four nodes ran first, on new processes, and several of their times were still falling. That may be part of the gap, and it was not profiled.
The loss on 3M rows suggests that `query.spread_rows` is a little low for cheap groupings.

Lookups by key at 300 a second on the asking node had a p99 of 6.2 ms alone, and 7.6 ms beside one spread join after another.

H5 took 1,171 to 3,061 ms (median 1,387) before totals moved to the new scheduler, and 1,200 to 4,523 (median 2,401) after, in five runs each.
One difference was that the asking node now waited for a peer's share to be overdue. For totals it again takes over as soon as it is idle. That was not measured.

TPC-H at scale 6 was measured later, with four nodes on 4 cores each. For one node, `query.spread_rows` was out of reach. Times are in ms, the median of five in each of two starts, and the first starts' answers were equal.
The machine's load was 15 even after the runs on one node, which is unexplained.

| query | 1 | 3 | 5 | 9 | 10 | 12 | 13 | 18 | 21 |
|---|---|---|---|---|---|---|---|---|---|
| One | 996, 938 | 113, 111 | 99, 92 | 400, 438 | 256, 240 | 116, 111 | 624, 689 | 789, 886 | 488, 566 |
| Four | 393, 373 | 191, 188 | 175, 152 | 327, 330 | 224, 250 | 156, 140 | 310, 295 | 331, 325 | 198, 209 |

No spread query took under 140 ms, so the three that one node answers sooner lost. That floor was not profiled.

## Analysts at a tenth

At 2 billion rows on four nodes, 87% of 2.5 analysts' queries a second timed out, and the garbage of their scans took the tenants' median to 3 s. Two rules followed, and neither has been measured at that size.
Heavy scans rest while small queries start late (`HeavyPace`). A spread query whose part cannot start within a quarter of its time-out is refused, since parts that start late use the lane and then time out.

## An independent try

A tester (a model) ran generated joins, groupings and top-N on three query nodes against PostgreSQL 18 under `en_US.UTF-8`. The tables had 160,000 to 250,000 rows, and were rewritten meanwhile.
Over 700 of the queries were spread by `EXPLAIN`'s word. About 950 more ran under row security, where it does not say.

One answer was wrong. A part's `count(DISTINCT)` of the dividing column was added to the others', though the part gave a group in several rows. That happens under `ROLLUP`, and beside any other `DISTINCT` aggregate.
Such queries now send the values themselves, so their partial results are larger, and some run on one node. Parts could avoid that by grouping sets of their own, which was not built.
Nodes were not killed or paused in this try.
