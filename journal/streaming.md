# Streaming groupings on codes

## The problem

A row of a large query cost 60 ns from memory, and a prototype's loops over codes took 4. A small tenant's row cost about 100 ns and 90 bytes of garbage.
[Grouping in batches](grouping-in-batches.md) served only a query that had the node to itself, with up to 65,536 groups and sides of an eighth of its rows. It made new arrays for each batch, and joined its small sides again for each.

## The measure

The prototype's 17 queries, and seven of a tenant with 15,340 rows, went through SQL to one query node on `kestrel:50M:7`, with warm caches and no shapes or reused answers.
A figure is the node's and its worker's processor time, or the node's allocation, for each row in the window: the best of three or four windows of 0.4 s. Every answer was compared with 0.5.1's.
The node had 4 of 32 cores of a 2.1 GHz Xeon whose load was 35 to 280, so **a quarter is noise**. Where the study of large queries had 60 ns, this had 95.

## The options

| option | verdict |
|---|---|
| Kernels of their own beside the operators, as in the prototype | Only reasoned. NULLs, scales, overflow, outer joins and subqueries would all be written twice, and each form that they lacked would fall to a tenth of the speed. |
| Operators that push blocks and keep their state | Only reasoned. It rewrites every operator, and fixes the order of joins before any row is read. |
| **The same operators, run once for each block** | Built. What does not read the streamed scan is computed once, and remembers its columns and indexes. So every join and subquery streams, with no code of its own. |

- **Arrays are lent.** One scoped arena serves all kernels, so few signatures changed. The danger is a lazy column that outlives its block. Held rows therefore have one door, `SharedRows`, and tests spoil each array that comes back.
- **A held column is computed for all its rows.** If that fails, it is computed for each block's partners alone, so no error comes from a row that has none.
- **One table of keys** replaced four. Each column is numbered alone, and then pairs of numbers. Each table is an array or a hash table, and changes its form as rows come.
- **A dictionary costs only for the entries that rows hold.** Its map has tags, so a new row group's dictionary clears nothing.
- **The router.** Up to 16M rows take turns with other runs in Java, the cheapest first. More, or a sweep, take a place and a share of the threads in the heavy lane, at its pace.

## What each step gave

| ns for a row | 0.5.1 | blocks | the same, busy | second step | last | bytes: 0.5.1, last |
|---|---|---|---|---|---|---|
| Bookings by minute | 38 | 17 | 17 | 20 | 9 | 15.5, 0.8 |
| Floats by region | 35 | 17 | 15 | 20 | 18 | 17.0, 0.8 |
| Sums by day | 25 | 12 | 11 | 13 | 8 | 14.1, 0.6 |
| Distinct customers by day | 117 | 34 | 19 | 21 | 19 | 0.6, 1.9 |
| Two percentiles | 43 | 34 | 30 | 36 | 27 | 43.0, 23.3 |
| Top 50 of a join | 12 | 13 | 9 | 11 | 13 | 5.3, 4.3 |
| By customer and name | 186 | 182 | 100 | 104 | 77 | 143.5, 33.0 |
| Shipments with invoices | 252 | 45 | 31 | 37 | 37 | 1.5, 23.2 |
| The same, with a distinct count | 379 | 58 | 56 | 58 | 63 | 1.8, 36.4 |
| Line items by category | 84 | 20 | 17 | 16 | 17 | 0.8, 2.4 |
| By SKU | 134 | 73 | 58 | 40 | 44 | 0.8, 3.3 |
| By part of a text and region | 173 | 33 | 29 | 29 | 31 | 0.9, 3.3 |
| All 47M, by two texts | 99 | 17 | 17 | 17 | 18 | 0.6, 2.7 |
| A lateral sum | 98 | 104 | 103 | 70 | 54 | 1.0, 44.7 |
| Largest tenant: invoices | 160 | 58 | 54 | 57 | 211 | 22.8, 43.3 |
| Its line items | 205 | 24 | 20 | 21 | 52 | 55.8, 4.2 |
| Its distinct SKUs | 203 | 101 | 71 | 68 | 79 | 28.2, 9.5 |
| **Geometric mean** | 95 | 36 | 30 | 31 | 31 | 5.4, 5.9 |
| Without that tenant | 82 | 33 | 27 | 28 | 25 | 3.6, 5.0 |
| The small tenant's seven | 117 | 93 | 80 | 82 | 140 | 91.9, 18.6 |

- The first two columns are of an idle node, on all its threads. In the others a second client kept it busy, so that a query under 16M rows had one thread. Each is one run.
- 0.5.1 gave eleven of the 17 to DuckDB, whose own memory is no garbage. That is why the mean of bytes did not fall. With all left to DuckDB the mean was 152 ns.
- **Blocks** is streaming with the arena, held sides, the table of keys and functions for each entry. Those were built together.
- **The second step** looked strings up 256 at a time (by SKU: 58 to 40), streamed beside a larger side (the lateral sum: 103 to 70), and left plain sums uncounted. It ran at twice the load, which hid the rest.
- **The last** has time buckets for each block (by minute: 20 to 9; by day: 13 to 8), a group for each held row (by customer: 104 to 77), one copy for both percentiles (36 to 27), and no sort under a lateral sum (70 to 54).
  The machine's load was then over 200. **Tenants' rows came from pages there, and from slices before,** so their last figures compare two scans. The executor had 28% of the samples of the small tenant's groupings, which is about 25 ns a row.

TPC-H at scale 1 took 0.50 of DuckDB's time on Parquet (0.54 of its processor time), with equal answers, in one run on 4 cores at a load of 227. The commit before streaming took 0.52 (0.53) on the same data, at a load of 152. **So TPC-H did not move,** and the target is 0.35.
Its scans leave few rows, and most of its time is narrowing them. In processor time, queries 1 and 15 went from 0.98 and 0.49 to 0.59 and 0.24. Query 10 went from 0.44 to 0.78, since its seven keys are now numbered on each thread and again in each merge. Query 17 went from 0.47 to 0.75, which was not looked into.

TPC-H's queries showed three more gaps. They were mended together, and not timed apart.

| seen | change |
|---|---|
| Query 1 spent 22% in checked arithmetic, and 20% in sums that waited for the row before. | Sums and products check for overflow once for each block. Up to six groups have four sums each. |
| Query 18 spent 31% waiting for a hash table of 1.5M sorted keys. | Neighbouring keys get neighbouring places. |
| Query 13 held ten times the rows that it streamed, on one thread. | An idle node leaves such a query to DuckDB. |

## Wrong guesses

- Arrays of exactly a selection's length were to be pooled by length, which spared changing the operators. Filtered blocks have every length, and the pool's misses were a quarter of one query's garbage. Joins and groups now carry a count.
- A function of one string was computed as a value even where it only selects rows. `a AND b` then ran `b` after an unknown `a`, and could fail on a row that a policy hides. An existing test caught it.
- 225 drawn groupings and top-Ns seemed enough. The general query generator, with blocks of 16 rows and every scan streamed, asked 4,000 queries, of which about 1,300 runs streamed. Two failed, both for a percentile after `count(*)`.
- The first form for time buckets missed sessions in UTC, which use another function. Only the profile showed it.

## What stands in the way of 8 ns

The mean is four times the target. Only scans of one table by time reach it.

| what | the measurement | the way out |
|---|---|---|
| A large side is copied and indexed | Shipments with invoices take 37 ns and 23 bytes a row. Copying and indexing the held side, and narrowing by its keys, were over a third of the samples. A side of over 4M rows goes to DuckDB. | Join by ranges of the key, with both sides of a range in the arena. Scans must then be divided by key. |
| Each row group has its own dictionary | By SKU takes 44 ns where by category takes 17, on the same rows. | One dictionary for a column, as tenants' pages have. |
| Scalar loops, a dozen to a row | By category, no loop has over 12%, and unpacking has 20%. A bare gather takes 0.5 to 0.8 ns here, so a dozen passes cannot take less than 8. | Fewer passes: keep codes narrow and parents as stretches, from the page to the group. |
| Many groups miss the cache | By customer takes 77 ns, with 100,000 customers. | Leave out keys that a table's key decides. |

**The Vector API is not used.** In loops over 2,048 values with AVX-512, its medians beside plain loops were 0.52 and 0.69 ns for a gather of ints, 0.62 and 0.82 for longs, 0.19 and 1.21 for turning bits into rows, and 0.27 and 1.87 for a filter.
Only the last two gain much. They had 5% of a query's samples, and 14% where it had a `FILTER`. That is worth having, but it needs an incubating module in every process and a second form for the quick compiler. Sums, products and checks of ranges are written so that C2 can vectorise them; its machine code was not inspected.
