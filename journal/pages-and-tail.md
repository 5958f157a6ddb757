# Reading tenants from pages and one tail

## The problem

At 20 billion rows, 0.5.1 failed 89% of queries at a quarter of the target rate. Of an owner's processor samples, 88% were in
`scan`, `table` and `objects`, and 2% in the executor: it was loading [slices](slices.md) and keeping them current. A prototype that
scanned packed pages in place took 0.24 ms for a mean tenant, with hand-written loops.

## What was built

A query reads its tenant's [packed pages](packed-pages.md), masks them afresh, and adds the rows of one tail for each table.
[The manual](../docs/internals/reading.md#pages-and-the-tail) describes it. These choices differ from the design, or were left open by it.

| question | chosen | instead of | why |
|---|---|---|---|
| Files that no run covers yet | The query keeps its own version, and the tail begins earlier, at a position that no file straddles | An older version whose runs cover its files | Under traffic no version need be wholly covered, and strays vouch only for their own. Nothing old must be retained. |
| Which changes are hashed by key | Only rewrites | All | With no straddling file, an insert replaces nothing. That spares about two thirds of the rows at the peak (computed). |
| A composite key | Rows by their whole key, and the first column in the same Bloom filter | Stretches by the first column | With a key like `(tenant, id)`, every stretch would match, and each row would be compared with all of the tenant's changes. |
| Forgetting old changes | Fixed tables that fill and are dropped whole | One table with a ring of entries | A slow reader would meet overwritten entries. A probe meets two tables or so. |
| The tail's rows | Its own columns, in whole bytes | The memory cache's columns, or packed pages | A tenant has a row or two in each of hundreds of pieces. The cache could evict them, and a page must be opened first. |
| A parent that the tail has updated | It is looked for among the tenant's rows at the version | Noting it when the scan masks its old row | The filter runs before the masks, so the scan may never meet that row. The same look serves lines that are reached through invoices. |
| Parents | Read once and held, up to 262,144 rows | Kept as bitmaps, and read again | The join would hold them anyway. |
| A lost page | The last cursor reads the run's files, less the rows that its other pages gave | Failing the query | Rows are noted only for fetched pages. Kept ones are read again if it comes to that. |
| Indexes that are not by tenant | The same scan | Their own | All of `scan/chunk`, `RunScan` and `Gathering` could go. |

None of the other options was built, so the reasons are arguments and not measurements.

## Figures

All were taken on a shared machine of 32 cores under a load of 50 to 280, so CPU times are inflated by others' use of the caches.
None is an alternating comparison with slices.

**The whole node.** On the [model of a sixteenth](where-the-time-goes.md), without analysts, the first version took 2.9 ms of CPU for a
query. This code and the pages' decoding had 48% of the samples, which is **1.4 ms against a target of 0.5**. Pages all fitted the disk.

| of all samples | first | after | what was done between |
|---|---|---|---|
| Searching deletes | 15.6% | 7.9% | `MaskSieve`: a bit for each few rows, before the Roaring bitmap |
| Unpacking columns | 7.4% | 7.7% | Nothing |
| The parents' keys | 6.0% | 4.8% | The key after the last one found is tried first. A join by key ends once it has found them all. |
| Masking by the tail | 5.6% | 4.6% | A loop without branches over a block's stretches |
| All of this code | 48% | 35% | |

Each column is one profile. Other code changed between them too, and the loads may differ, so compare the rows with that of unpacking.
The target is still missed by about twice. What is left is mostly unpacking, and one cache miss for each parent in each of three tables.

**Deletes.** A loop of its own looked up random rows in 200 masks of 2.5M rows, of which one in 75 was hidden. These are four passes.

| | ns a row |
|---|---|
| The Roaring bitmap alone | 376 to 446 |
| With the sieve | 66 to 99 |
| The same, after a pass that only touches the sieve's words | 66 to 92 |

I expected that extra pass to matter, and took it out again. A plain bitmap for each file would take 2.5 GB at the full size. The
sieve takes up to four bytes for each stretch of deletes.

**The scan alone,** with `TenantBenchmark` after those changes: 500 tenants, 2,000 commits a second, and a real apply node. It has few
deletes, and each tenant has far more of the tail than at the full size. These are the last two periods of ten seconds.

| statement | rows | CPU, µs |
|---|---|---|
| A window of orders | 130 | 89 and 150 |
| All orders, three columns | 2,650 | 257 and 337 |
| A window of orders, with their lines | 3,100 | 562 and 1,218 |
| All orders, with their lines | 61,000 | 2,143 and 2,144, or 35 ns a row |
| Children by a code that is no key, through links | 2,800 | 1,365 and 1,968 |

A statement made about 85 kB of garbage on average, the last kind included. The target was almost none.

**Following.** With 3,000 tenants and 560,000 changed rows a second, the thread that extends the tails took 1.6 s of CPU and 186 MB for
ten seconds of writes. That is 0.16 cores and 33 bytes a row, or at most 0.25 cores with all fetching. It is one period of a run that the
machine had slowed to a fifth of its pace. The target is 0.2 cores at 612,000 rows.

A compaction of under 1 MB publishes no runs, and the tail cannot stand in for a file that reaches back before it. Both runs scanned
such files until their runs came, which is the likely cause of about 15% of the samples in the larger one.

## Checks

`TenantModelTest` draws statements over six tables with integer, text, UUID and composite keys, through truncations, changes of
schema, lost runs and old snapshots. Its strays come from the model, and say no more than they must. Five rules were taken out in
turn, and it caught each: rewritten parents, doubted grandparents, unproven grandparents, straddling files, and the row at the version.

It missed one bug, which reading the code found. An invoice that is joined by its order's key may name another tenant, and a further
join on that column took the order's tenants for the invoice's. `TenantJoinsTest` now has the case.

## What became slower

- `tenant = 5 OR is_public` scans the table for the public rows. They had a slice that all tenants shared.
- A tenant column that leads the key, a key that is asked for twice, and a table under 4,096 rows had slices without any index. They now take the plain scan.
- A child that strays do not vouch for searches links in every query, and not once.

None of these was measured.

## Where everything fits, slices were faster

`scripts/portal --scale 2 --target mirror --queries 8000,12000 --warm-up 50s --duration 20s --seed 7`, on an otherwise idle machine of 32 cores, with 0.5.1 and `e06a31a6` in turn.
The node has 8 cores. These are the tenants' waits at 12,000 queries a second, in ms.

| run | 0.5.1: p50, p99 | CPU for each | pages: p50, p99 | CPU of the whole run, against 0.5.1's |
|---|---|---|---|---|
| 1 | 1.2, 31 | 0.43 | 2.9, **231** | 1.08 |
| 2 | 1.3, 25 | 0.46 | 3.3, **356** | 1.02 |
| 3 | 1.2, 20 | 0.43 | 1.8, **281** | 1.10 |

[Later work](tail-at-the-peak.md#where-everything-fits) closed half of that gap. At that time, at 2M rows the node no longer held 12,000 a second under 100 ms. A tenant there has some tens of rows, so the likely cause is the fixed cost of finding and opening a page in each run, which a slice did not have.
No profile was taken, and the new build's CPU for a query was cut from the kept output. Under 1% of its queries failed, among them two templates with the streamed percentile's fault, which has been mended since. No checked answer was wrong.
