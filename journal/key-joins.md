# Joins on a key, and what large runs hold

## The problem

At full size 22M rows of one table took 36 to 58 ms on the idle cluster, and 14M shipments with their invoices 1,050 to 1,330. One thread read the held side, copied it twice and hashed it.
A tenant's keys were hashed in its scans too. Shipments with invoices made 23 bytes of garbage for each row read.

## The measure

All 65 forms of the analysts and 456 of the largest tenant (540,000 shipments) ran on `kestrel:100M:7`, on one node with 3 of 32 cores of a Xeon whose others were busy. Eight of each new form were drawn. There were no pending rows.
Figures are the node's processor time without its compiler, and its garbage, for one warm run. **The same build varied by a quarter,** so smaller changes mean nothing. Answers were equal before and after.

## How partners are found

| option | verdict |
|---|---|
| A merge of two sorted streams | Only reasoned. A table is a dozen sorted runs and up to 80 pending segments, and a tenant's pages are in the order of time. Each side would first need a merge of those. |
| A range of keys for each thread, with both sides opened for it | Tried as eight stints on one node. It took twice the time, since each range opens its scans and reads the row groups of updates again. Small ranges would also defeat fetching ahead. |
| An array with a place for each key | Kept where keys span under three places each. A node's stripes span eight, and a tenant's keys 7 to 1,000. |
| A hash that keeps the keys' order | Kept for keys that lie over 8,192 apart. Stripes crowd in it. |
| **Ranks in a bitmap of two levels** | Built (`KeyRanks`). Two counts of bits find a key, without a branch on the data, and nearly sorted rows walk through it in order. Rows out of order cost only cache misses. |

So one side is still held. Every kind of join shares the index, and a tenant's scans use the same ranks. UUID and text keys keep their hash table, and were not timed.

## What each change gave

| change | query | ms | MB |
|---|---|---|---|
| Ranks, held sides copied once by all threads, and lent arrays, which were not timed apart | Revenue, 2M shipments with invoices | 103 to 60 | 95 to 5 |
| | The tenant's spend by service | 121 to 74 | 42 to 10 |
| | Its top goods, 12M line items | 179 to 160 | 52 to 19 |
| Distinct pairs as bits, or as a list that is only appended to | Distinct customers by day | 62 to 33 | 13 to 3 |
| | Distinct shipments by day and category | 1,680 to 430 | 533 to 150 |
| A row value's fields are numbered as a key | Distinct lanes | 550 to 24 | 253 to 1 |
| A loop for `width_bucket` | A histogram | 233 to 29 | 240 to 1 |
| A join's keys are tested before ranges | Goods by time of change, in stints | 480 to 284 | |
| A stint's keys that fill their stripes pass on a range | Revenue, in stints | 178 to 103 | 17 to 11 |
| All together | The analysts' mean | 89 to 74 | 34 to 10 |
| | The mean of 24 of the tenant's dearest | 333 to 207 | 130 to 38 |

**The aims of 8 ns and one byte are missed.** Revenue takes 15 ns and 1.3 bytes for each row read, and 19 ns at full size under load. The tenant's join takes 68 ns, since both sides' pages are read twice, and its goods 13.

Two more changes were only reasoned. In a spread query, a helper whose groups pass 256 kB in its first rows leaves, unless it would get 500,000 rows, since each thread must find the groups anew.
And a tenant whose pages its owner keeps is spread only from 256M rows on, since the others would fetch them.

## TPC-H

Scale 1 on 8 cores of an idle AMD EPYC, with `37e6b1ba` and `98627c13` in turn, three times each. All answers were equal. **The target of 0.35 is missed.**

| of DuckDB on Parquet | before | after |
|---|---|---|
| Time | 0.79, 0.78, 0.75 | 0.74, 0.75, 0.71 |
| Processor time | 0.77, 0.78, 0.81 | 0.66, 0.65, 0.66 |
| Queries 18, 21 and 22, median ms | 216, 141, 51 | 148, 74, 30 |
| Queries 13 and 15 | 56, 12 | **109, 18** |

The last two have many groups, and helpers then left them on a lone node too. That rule now holds only for spread queries, which was not timed again.
On a warm node, packed stretches that are tested and skipped many at a time took about 15% off queries 3, 4, 5, 7, 8 and 12. What remains is spread over the scans, and over the compiler on a fresh node.

**Most of the gap is the compiler.** At 0.6.0, on 4 cores of a busy Xeon, the script gave 0.60 with its three warm runs. After eight more of each query the same node took 0.32 of DuckDB's times from that run.
Query 16 fell from 153 to 44 ms, and 18 from 517 to 144. Warm, the worst are 22, 11, 17 and 18, at about 0.6. Nothing was changed for them.

## Wrong guesses

- A list of pairs at 12 bytes each was quicker than the hash table, but made more garbage. Children repeat their parent's key, so the list now has each value once for a stretch of groups.
- Pages of an array for scattered keys did nothing for a grouping by the tenant's shipments (448 to 434 ms). Its keys fill an eighth of each page.
- Arrays that a run asks for in every block emptied the pool of loans. A run now gets 64 of one length.
- TPC-H's query 18 went to DuckDB because its inner grouping stayed charged after it had given its rows. A tenant's rare goods did so because its time was allowed by the rows found, and not by those read.
- The test for kept pages merged the bounds of a text column, for which pages have none. It failed a query at full size.

## What stands in the way

| what | the measurement | the way out |
|---|---|---|
| A large tenant's parents are read for their keys, and its siblings for those that they lack. | Two of four passes, and each pays for masks. | Count the sibling's rows as they stream, and look for the rest afterwards. |
| Each node and each thread finds all groups. | By customer and name: 78 ms whole, and 210 to 250 in eight stints. | Group before the join to the small table. |
| The asking node merges on one thread, and a percentile sends 8 bytes a row. | Unchanged. | Deal the groups by hash; select in two rounds. |
| Windows below a grouping, and a `WITH` query with several readers, stay in DuckDB on one node. | 7 of the tenant's 456 forms, at 110 to 240 ms. Larger tenants were not tried. | |
| A window on the time of change meets most row groups of the children. | Up to 3 billion rows at full size. | |
