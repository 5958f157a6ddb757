# Spreading a query over the query nodes

## The problem

The portal's analysts and largest tenants ask groupings and joins over 7 million to billions of rows. The first design sent SQL for DuckDB to each node, for a range between quantiles of the query's keys.
No spread query took under 140 ms, so TPC-H 3, 5 and 12 were slower on four nodes than on one, and one join of nine gained a factor of 3. Each window had other quantiles, so every node came to cache everything.
Plain totals had a second route with splits and a worker of its own. At full size a third of the analysts' queries and half of the 100 largest tenants' failed.

## What a node is sent

| option | for | against | |
|---|---|---|---|
| SQL for DuckDB, scan requests and a position | Spreads whatever DuckDB runs. | The floor above: each part is planned and fed, and the merge is another query. | Removed |
| Splits, for plain totals | Runs at any position. | A split knows no index, tenant or join filter. A second route to keep right. | Removed |
| The statement as a tenant's owner gets it, a step and the node's pieces | The peer has the plan cached, and its scans have all their usual means. One round trip. The answer is the executor's `Totals`. | Only what Java runs. Both nodes must plan alike, which a fingerprint checks. | Chosen |

Any error in a share runs the query whole, since a share can compute a value that the whole never would. A `LIMIT` on a side that every node reads ends the division, because two nodes could break its ties differently.

## Pieces

A piece is a stripe of the first key column on a grid that depends on the table's bounds and not on the query. Parent and child get the same stripes, so their join is local.
The earlier objection was that a grid needs thousands of ranges in a filter. `Filter.Ranges` is periodic instead: stripes fall into 64 slots, and slots are dealt by rendezvous hashing.

A query is as slow as its fullest node, so no node gets more than its even share of slots. The price is that a ninth node moves 22 of the 64, where plain rendezvous hashing would move about 7. A node that is only absent moves its own and no others.

A side too large to hold is done in **stints** of 2M held rows, also on one node. That replaced division by hashes, under which every node read everything.

## Figures

`kestrel:100M:7`, three query nodes that shared four cores, over loopback, with no writes or shapes. The machine's load was 90 to 180 on 32 cores, and each figure is from one series, so they show the order of size and no gain from more cores.

| | ms, warm |
|---|---|
| A tiny query, forced to spread | median 3 to 7, best 1.2 to 1.9. Unspread 1.6 to 4 |
| A month's sum, and its distinct customers | 57 and 78 |
| `ops_handling_time`, `ops_unbalanced`, `ops_backlog`, `ops_revenue` | 72, 86, 100, 210 |
| `ops_top_customers` | 172 to 379 |
| Goods by category, and by SKU | 158, and 276 to 372 |
| All 90M line items | 492 |
| The largest tenant's top goods | 123 to 150 through its pages, and 447 unspread from files |

In the first run at full size, on eight nodes, totals of 22M rows took 55 to 58 ms, their distinct values 185, and a tenant's 1.9M invoices 32.
**Under load it failed**: at 1,000 queries a second, 63% of the analysts' queries and nearly all of the largest tenants' did.
A join of shipments to invoices with a window on shipments alone took 15 s, because the keys that were found did not narrow the scan of invoices. At 100M rows that scan had been too cheap to notice.
Found keys now give their bounds ([pieces](pieces.md)). [Where the time goes](where-the-time-goes.md) has any later run.

## Wrong guesses

- A query was not spread while an index for its filter was wanted. Every `=` makes one wanted, so most analysts' queries stayed on one node. Now only an index that is being built counts.
- Spreading a tenant that its owner already keeps makes the others fetch it first. Such a query must now be 8 times as large.
- An outer step took over an inner one that it did not divide by the key, and `ops_gone_quiet` then read everything on each node.
- Estimates had a floor of a tenth for any set of values, so a stint of a hundredth looked too large to be read first and narrow the other side.

## Not done

- The asking node merges on one thread: about 60 ms for eight times 80,000 groups of text.
- The grid spans the table's least and greatest key. With an outlier, or with a short window of UUIDv7 keys, few nodes get work.
- Pages have bounds only for numbers, so a tenant with text or UUID keys mostly stays on one node.
- A window that is not in the key's order (`ops_held`) touches many row groups on every node.
- A filter that the files' bounds rule out makes a join look empty, so it is not spread. A tenant's child pages are then still read, on one node.
- Queries that only DuckDB runs, and ordered aggregates, are no longer spread.
- Whether the largest tenants' pages stay on their nodes at full size was not measured. Peers of 0.5.1 were tested only as peers that decline.
