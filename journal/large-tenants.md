# Large tenants

**Problem.** A few tenants own most rows, and set both a portal's mean cost and its p99. Once Java answered most queries from slices, a profile still showed 6% of the node in shapes.

**Choice.** The plain executor answers large tenants. A shape is the exception, which must pay for itself. Partial aggregates were built, measured and removed.

## The options

| option | how it works | where |
|---|---|---|
| Plain | Each run joins and groups the tenant's slices. | Kept |
| Shapes | A thread follows every change, and a run reads totals. | Kept, under the rules below |
| Totals for each piece | A piece is a chunk of the join's largest table, with its partners. One that a write or the window's edge has touched is computed anew, and each run merges all. | `132a4fc2` |
| Corrected totals | One total for each grouping and tenant. A run compares its scans' rows with the last run's, bit by bit, subtracts those that have gone and adds the new ones. | `80d00414`, with a test against PostgreSQL |

Both kinds of partial aggregates take inner and left joins, sums of floats, `min`, `max` and `count(DISTINCT)`. They need no upkeep, but work only on rows that are in slices.

## One large tenant

Every ninth of Kestrel's templates, 48 in all, for a tenant with 43,000 shipments and about 1M line items, of 4M rows and 40 tenants. One node ran each query in all four ways at one position, and the answers were always equal.
Amendments hit the newest eighth of the shipments, as at scale 20, and 600 commits change that tenant about as much as a second changes the largest one there. Every possible shape was built, for all tenants.
The figures are milliseconds of the session's processor time. Each is one run, at a load of over 200 on 32 cores, so a fifth is noise.

| | plain | shapes | for each piece | corrected |
|---|---|---|---|---|
| All 48 after 600 commits, three times | 371, 322, 338 | 470, 419, 426 | 436, 295, 334 | 426, 249, 316 |
| All 48 after 6,000 commits | 258 | 449 | 349 | 265 |
| Amounts by category over all history, after 600 | 27 | 0.5 | 7.4 | 1.4 |
| The same after 6,000 | 19 | 0.9 | 18 | 9.3 |
| Two distinct counts over this month, after 600 | 21 | 96 | 19 | 3.8 |
| Distinct shipments by category and day, after 600 | 52 | 79 | 122 | 136 |
| Upkeep, at 600 commits a second | | 0.4 cores | | |
| Heap | | 618 MB | 16 MB | 6.5 MB |

Shapes also waited 124 to 1,414 ms a round for DuckDB's worker. Partial aggregates also keep alive the chunks that they were made from, 39 MB here, most of which the slices hold anyway.

## A portal's mix

Four nodes side by side, with one option each, at 4M rows, 10,000 tenants and 1,000 commits a second, under row security. Each got the same 600 queries a second. Half drew their tenant by size, which is as many as in a portal of 6,000.
This is one step of 30 s, at a load of 96.

| | plain | shapes | for each piece | corrected |
|---|---|---|---|---|
| Processor time of the sessions | 27.9 s | 28.0 s | 30.3 s | 28.4 s |
| Of the whole node | 48.6 s | 46.1 s | 53.8 s | 50.4 s |
| The ten largest tenants' p50 and p99, on a connection | 26, 392 ms | 27, 393 ms | 28, 411 ms | 28, 272 ms |
| Heap, without and with the chunks | | 0 | 204, 319 MB | 59, 169 MB |
| Rows spared, in the groupings that keep totals | | | 29% | 53% |

No shape was admitted, so the first two columns differ only by noise. The node with corrected totals then gave PostgreSQL's answer to all 1,833 checks.

## Why the plain executor

- The cost is spread over hundreds of templates. One tenant asks for most of them less than once in ten seconds, and by then its recent chunks have changed.
- Much of it is in windows, histograms, searches and lists, which no total helps, and in distinct counts that have nearly as many values as rows.
- A shape is the fastest where it fits, but pays for every write whether anyone asks or not.

Not measured: scale 20 itself, and latency on a quiet machine. Corrected totals would be worth another try for a portal with few templates, or with tenants far beyond `query.java_rows`.

## What changed in shapes

| before | now |
|---|---|
| Every shape could cost eight times what it saved. | Only one that gets a hundredth of the node's queries may. The others pay for their upkeep and their heap. |
| On a cold node all runs were slow. A shape then took them all, and none was timed again. | A key must be slow twice, and new keys are tried in Java at growing intervals. |
| A shape held every tenant. | One that is not common holds those that paid for it. |
| A spot check timed DuckDB, though the run would have gone to Java. | That cannot raise what a rare shape is taken to save. |

These were found by reading, and not measured one by one. The price of the heap, a quarter of a core for each GB, is a guess from one profile in which collection took 0.17 cores of a node with 2 GB.

## The panel without a shape

In one run on a contended host, panel 5 had a median of 20 ms and a p99 of 153. It could not be reproduced: at 6,000 commits a second its shape came within 60 runs, and outlived a pause of the node for 14 s.
But those runs showed how close it is. Its scans were worth 0.27 cores and its early upkeep took 0.2, at a quarter of the peak. After a single drop, two rules would have kept it out for minutes:

- It was kept at eight times its scans' time, but had to repay ten times its loss at their plain time. For 5 s that is three minutes. It now repays at the same worth.
- Once all shapes took half a core of eight, one that cost more than its scans was refused. The four panels [take 0.58 at the peak](shapes-at-the-peak.md#measured). The limit is now 1.33.

The shape may also have been there, and lagged. A run waits 100 ms for it and then scans, which fits that p99 too.
