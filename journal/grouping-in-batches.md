# Grouping in batches, and a lone query's other costs

## The problem

On an idle node, a large query handed every surviving row to DuckDB in the worker. That lost most where DuckDB must imitate PostgreSQL: exact sums and statistics of floats, quotients, percentiles, and dictionaries whose size it cannot be told ([the figures](scan-garbage.md#cores)).
Java computes each of those in 2 to 12 ns a row, but held all rows and used one thread.

## The options

| option | verdict |
|---|---|
| Mend each aggregate in DuckDB's SQL | Only the count of quotients, which now counts the scales that their sum has anyway. A dictionary's size cannot be passed at all. |
| Run the parts of a [spread query](spreading.md) on local threads | Only reasoned. The pieces of floats are SQL that only DuckDB has, and a percentile has no parts. |
| Partition all rows by hash in Java | Only reasoned. It would serve millions of groups too, but puts the whole input on the node's heap. |
| **Each thread groups the batches that it scans, and the groups are merged** | Built. A batch is a row group in reused arrays, so a dictionary's entries are hashed once. |

- **Only a lone query does it.** Expressions still make about 100 bytes of garbage a row. When a second query arrives, the threads leave, and the session's own thread goes on under the usual turns.
- **Joins need no shared state.** Each thread reads the small tables itself, and joins them to steps of four times their rows. So the large table must have eight times the rows of the rest.
- **Many groups end it early:** over 8,192 and a fifth of a thread's rows, or over 65,536. Merging would then cost more than DuckDB's partitions.
- **A percentile** keeps 8 bytes a row. A sample gives two bounds, and only the sixteenth between them is copied and selected from.
- At first the session's thread worked too. On a cold node it then passed `query.quick_time`, and the next 64 runs went to DuckDB. Now it only waits.

## The other changes

TPC-H's scans leave most queries under 300,000 rows, so their time is narrowing, and steps on one thread. These came from profiles on a shared machine, and were not timed apart.

| seen | change |
|---|---|
| DuckDB took 29 to 98 ms for joins of 160,000 to 280,000 rows, on about two cores. Whole queries took 35, 79 and 56 ms in Java, against 50, 125 and 78. At 500,000 and 650,000 rows the two were level. | Java keeps a lone query up to 300,000 rows, where it had 150,000. |
| Testing rows against a join's bitmap had 20% of the node's samples, and ranges 8%. | Sorted columns leap from value to value. Narrow ones have loops of a constant width, and lanes with a free top bit need a third of the steps. |
| Reading found rows took 4 to 7 ms of 30, on one thread. | Free threads read them, and start from 8,192 rows each. |
| Joins on two columns copied and grouped both sides. | Keys of longs become one long, and close ones index a table. |
| `(a.k = b.k AND x) OR (a.k = b.k AND y)` was a cross product in Java, and narrowed no scan. | The shared equality becomes a condition of its own. |
| `LIKE '%a%b%'` and `length` went byte by byte. | Eight bytes at a time. |

## What it gave

Geometric means of our time over DuckDB's on Parquet, with that of processor time in brackets. Each is one run on 8 of 32 EPYC cores, beside others, with every answer compared. The first column is from [an earlier day](scan-garbage.md#cores), and the last also has G1 and less inlining.

| | `8ddf212a` | `a8af965d` | `74da528c` | target |
|---|---|---|---|---|
| TPC-H at scale 1 | 0.94, 0.87 | 0.78 (0.72) | 0.78 (0.64) | 0.5 |
| The same with a memory cache of 50 MB | 1.51, 1.53 | 1.33 (1.44) | 1.25 (1.32) | 1.0 |

Queries 1 and 15, which are grouped in batches, were among the worst there: 4.7 and 1.9, and then 1.9 and 1.45. They are timed on a new node's second to fourth run. On a shared machine, query 1 fell from 106 ms in such runs to 52 in the next seven, where DuckDB took 164.

A second round set `97d640d5` beside `db34a278`. Scale 1 went from 1.03 to 0.66 (0.83 to 0.55), and with eleven runs of each query from 0.80 to 0.58 (0.59 to 0.42). Scale 3 gave 0.82 (0.58), and the table of 10M rows 0.90 (0.94), where it had 1.38.
Query 1 went from 138 to 90 ms, but with eleven runs from 159 to 153. So warming up does not explain it. Its route was not recorded.

The 22 queries on one table gave 0.81 over 5M rows, in one run on that shared machine, before the other changes. The statistics of floats had 0.59, the grouping by few texts 0.71, the percentile 0.28 and the average of quotients 4.3.
Over 10M rows those four had 0.66, 2.3, 0.22 and 2.4. No en_US database was measured.

## Fetched bytes

A sweep now fetches into borrowed arrays too. Five queries ran twice with 20 MB of memory cache and 40 MB of disk cache, under async-profiler's `alloc`: the node allocated 693 MB before and 439 after. The fetches' share fell from 266 MB to under 50.
A pool holds at most 32 MB of each size, so many sweeps at once gain less.

## What is left

- Groupings with millions of groups, windows, and joins of two large sides are DuckDB's, and take about as long as there.
- An exact quotient takes several divisions where DuckDB's takes one of floats.
- A table that is a little too large for the memory cache is packed for it and evicted again. That was 38% of the garbage with a cache of 50 MB.
- The compiler had 12 to 24% of a node's samples during the first dozen runs of each query.

A tester (a model) compared 146 groupings over 400,000 rows with PostgreSQL 18, of which 88 stayed in Java. They had outer and anti joins, mixed scales, pending rows and a second query arriving. None differed.
