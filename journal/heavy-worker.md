# A worker process for heavy queries

**The problem.** DuckDB's `memory_limit` does not count the strings of a chunk, and no interrupt is heeded within one. [We had bounded them](sharing-a-node.md#strings-in-flight) by replacing the pointers in its allocator,
found through private symbols. And any crash in DuckDB ended the node.

## What moves

| option | verdict |
|---|---|
| The worker runs splits | Only reasoned. It would need caches of its own, and start cold. Top-N, semi-joins and indexes all work in the node's. |
| A process for each query | Only reasoned. Blame would be exact, but each takes 170 MB and over a second to start, and every open cursor would hold one. |
| All of DuckDB, with the quick lane | Only reasoned. Every dashboard would pay for the crossing, and wait whenever someone's query ends the worker. |
| **One worker computes, and the node scans for it** | Built. The worker knows no position, so it cannot answer from a wrong one. The scans' garbage stays in the node's heap. |

## Getting rows there

Processor time in ms for nine queries that mostly scan TPC-DS's tables at scale 1. Each is the best of 5, asked in turn of nodes before and after, on 32 cores with a load of 60 to 70.

| way | before | after |
|---|---|---|
| Java's batches through a Unix socket ("Run heavy queries in a worker process") | 2,130 | 4,155 |
| **DuckDB's own layout in shared memory**, with strings read where they lie | 2,702 | 3,269 |

The second run was noisier, and two of its "before" figures are implausible. The figures [below](#what-it-costs) are the better measure.

## The bounds

- **In the node** a query may use only functions that at most double a string, by a list; DuckDB's catalog says which others can yield a value of variable size. Its text then gives the longest string for which a chunk
  stays within an eighth of `query.memory`. A longer one, from a scan or one of our functions, sends it to the worker, still as a quick query. None of 528 queries of `bench adhoc` and its dashboards went there.
  The bound is for each query, so dozens of worst cases at once could together pass it. The guard on the node's memory stops them between chunks.
- **In the worker** `RLIMIT_DATA` is moved every 10 ms, to what is mapped plus what may still be filled. A refused block is an ordinary error to DuckDB, so open results survive a runaway. At one and a half times the bound the worker ends itself.
  jemalloc may keep no mappings, since it could [fill those unasked](bugs/worker-fills-what-it-kept-mapped.md).
- **After a death** queries start again. From the second on they take turns, and the one in whose turn the worker dies again fails.

What failed first:

- With no room left, the JVM could not commit 64 kB and ended. It now always has 8 MB.
- After a runaway the next query was refused too: we took DuckDB to use the C library's heap, but its jemalloc kept 1.6 GB. Setting any database's `memory_limit` makes it give that back.
- A query outlived its client, because only a session's own thread looks at the connection, and that was blocked on the worker.

## What it costs

All on a 32-core machine with a load of 80 to 140, where each hand-over between the processes waits for a core. A quiet one was not tried.

| sixteen queries over 4M rows with skewed keys, best of 3 | 0.2.0 | before | after |
|---|---|---|---|
| Processor time, without a range join on which 0.2.0 fails | 7.1 s | 7.7 s | 9.1 s |
| Elapsed | 3.3 s | 3.5 s | 4.6 s |

`bench adhoc --start-rows 6M --rate 1000 --analysts 15 --warm-up 12s`, on one node of each role. Each cell has the first two runs of the query in ms. The first pair ran one after the other, at loads of about 100 and 140.
The second ran side by side, after blocks and replies had grown to 2 MB.

| query | before | after | before | after |
|---|---|---|---|---|
| scan | 390, 100 | 1,466, 756 | 945, 522 | 1,360, 681 |
| join | 270, 171 | 667, 268 | 777, 239 | 800, 215 |
| feed | 331, 98 | 1,187, 187 | 239, 131 | 1,168, 360 |
| `COPY` | 962, 638 | 3,213, 1,580 | 2,439, 1,398 | 1,698, 972 |

The feed's query is the first that a new worker meets, and nothing warms its compiler.

The private call that told DuckDB a dictionary's size went too, and the public one has no equal. A grouping by a short list of texts now hashes every row: 331 ms of processor time against 86 for 4M rows. That is the largest loss.

## Queries that never recur, against 0.2.0

TPC-DS at scale 1, once each on 4 threads, before the worker: 52.7 s of processor time for 0.2.0 and 75.7 s for ours, without query 72. That one passed 10 s in 0.2.0 and now takes 1.8 s, since estimates use each file's bounds.
Most of the loss was in queries that read one common table for two years or months. [DuckDB's rewrite](engine-rewrites.md) that narrows such a table is off, and could move a failing expression below its guard. So `Pushdown` now gives the table's scans what any of its readers needs.

| query | 0.2.0 | before | after, in the worker |
|---|---|---|---|
| 4 | 2,167 | 7,724 | 5,560 |
| 11 | 939 | 3,791 | 1,675 |
| 31 | 361 | 1,665 | 385 |
| 39a | 1,373 | 5,338 | 1,860 |
| 74 | 583 | 935 | 991 |
| 75 | 465 | 1,815 | 660 |

Processor time in ms, the better of two runs. We did not find out what query 4 still spends.

With that and the worker, all queries but 72, once each in turn, with equal answers:

| run | 0.2.0 | before | after |
|---|---|---|---|
| Load of 140, and only "after" just restarted: processor time, elapsed | 34.6 s, 29.2 s | 55.2 s, 42.4 s | 58.9 s, 67.1 s |
| Load of 65 to 110, all warm | 34.9 s, 20.4 s | 54.0 s, 27.2 s | 43.6 s, 24.9 s |
