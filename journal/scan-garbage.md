# A scan's garbage, and a lone query's cores

## Garbage

Beside analysts, the collector's pauses took 9% of a query node's time ([the portal on many nodes](portal-on-many-nodes.md)). A profile of allocations showed that a column's chunk went through up to six new arrays:
the disk's pages, the chunk, the decompressed page, the codes, the values, and the packed form that the cache keeps. The bridge to the worker made under 5%.

| option | verdict |
|---|---|
| Scan in the worker | Only reasoned. It has [no caches](heavy-worker.md). |
| Buffers for each thread | Only reasoned. Rows are found on virtual threads that last for one task, and a row group's arrays outlive the call that decodes them. |
| Vectors with a length apart from their arrays | Only reasoned. Short row groups could borrow too, but every user of a vector would change. |
| **Pools of a few sizes, behind a lease (`Scratch`)** | Built. A lease that is never closed only makes garbage, so a cancelled scan needs no cleanup. |

A cached column allocates only its packed form. A sweep's row group gives its arrays back when its reader moves on.

The figures are megabytes allocated by one query node, from async-profiler's `alloc=1m`, in one run each. It had a lived-in history of 50M rows, a memory cache of 200 MB, a disk cache of 400 MB, and no commits, shapes or indexes. The answers were the same to the byte.

| | before | decoding into borrowed arrays |
|---|---|---|
| 48 statements of `ops_*` and `explore_*`, after a restart | 6,543 | 1,684 |
| The same again | 5,933 | 1,402 |
| Three groupings of all line items | 5,960 | 1,104 |

Processor time did not change beyond the noise.
What is left is fetched bytes, dictionaries, the cache's own columns, page headers and selections. A row group of under 16,384 rows, as pending ones often are, still allocates its values.

## Cores

[Spare threads](sharing-a-node.md#idle-cores) left an eighth of the cores free, and each rested for up to a second once it had waited 8 ms for a core. Now they take all cores, and leave only while the node serves dashboards.
That rule is the one that had kept the dashboards' p99, which was not measured again.

The figures are geometric means of our time over DuckDB's on Parquet, with `query.heavy_threads=auto`. Two runs of each commit went side by side, each on 8 of 32 EPYC cores, and every answer was compared. They include both changes.

| | `cb22fb08` | `8ddf212a` | target |
|---|---|---|---|
| TPC-H at scale 1 | 0.98, 1.01 | 0.94, 0.87 | 0.5 |
| The same with a memory cache of 50 MB | 1.64, 1.75 | 1.51, 1.53 | 1.0 |
| 22 queries on one table of 10M rows | 1.88, 1.88 | 1.38, 1.37 | 0.7 |

The ratios of processor time stayed at about 0.74, 1.47 and 1.40, so more threads cannot reach the targets. The worst kinds are these.

| kind | times DuckDB's | cause |
|---|---|---|
| An average of quotients | 11.7 | They are exact, and the count computes each again and prints it. |
| `avg` and `stddev` of floats | 5.4 | Over a dozen aggregates make them [exact](exact-float-sums.md). |
| A grouping by few texts | 4.8 | DuckDB's C API takes no dictionary's size. |
| A percentile | 2.6 | Each group is sorted. DuckDB alone takes 466 ms to sort 3M values, and 119 to select among them. |
