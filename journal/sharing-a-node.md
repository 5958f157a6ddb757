# Keeping runaway queries away from dashboards

200 people share a node, and DuckDB has one thread pool and one memory limit for each instance, with no priorities. In one
instance, a cross join would take the threads and memory that a dashboard needs.

## The design

A query's cost cannot be known beforehand: `generate_series` scans nothing. But a query changes nothing, so until its first row
has left it can be thrown away and started again. Each query therefore starts in the cheapest place, and is moved when it proves
heavier: from an instance without worker threads, to a second instance with a fixed pool, to a place among the long queries.

The quick limit is CPU time. By wall time, a cold cache or a busy machine would send every dashboard to the heavy lane at once.

The first version (d46cf19) had no long stage. Six runaway queries then held the whole heavy lane, and a Superset chart over 5M rows,
which is heavy although it takes 100 ms, would have waited behind them without end. Now it waits 5 s for each three that arrived just before it.

## Measured

Two query nodes on a shared 32-core machine (load average 80) each served 150 point and top-N queries a second for 15 s, with
S3-like latency and no writes. One also had 20 runaway joins, distinct counts and percentiles. This was before the long stage.

| | p50 | p99 | cores |
|---|---|---|---|
| No runaways | 62 ms | 113 ms | not measured |
| 20 runaways, 6 of them running | 74 ms | 179 ms | 7.7 |

With a 400 MB heap, 32 MB caches and 200 MB of query memory, a node sorted and sent 5.4M rows (636 MB of text) in 602 MB of resident memory.

## Between users

Places went by order of arrival. Three cross joins of one user held every long place for good, and 2,000 clients that did not read held others for 23 s.
The options were reasoned, not measured.

| option | verdict |
|---|---|
| A user may hold only part of a lane | Where everything comes through one BI tool's user, the rest would lie idle. |
| Stop the youngest query of the user who holds most | Throws away minutes of honest work, and a streaming query cannot start again. |
| **A free place goes to the user who holds fewest, and each user without one may take a guest place** | Nothing changes for a single user. A lane can hold twice its places, which share the same memory. |

Runaways of four users can still fill the long lane and its guest places, until `tables.retention` ends them.

## Idle cores

The heavy lane had a quarter of the cores however idle the machine was: one thread on 7 cores, and two on 8. Spare threads joined its pool, up to seven eighths of the cores. They have since got [all cores, and no rests](scan-garbage.md#cores).

| way to make them yield | verdict |
|---|---|
| A low priority | Not built. They call into Java, so a starved one would hold up every safepoint. |
| The machine's load | Not built. It does not see which cores the process may use. |
| Rest after waiting for a core, by the kernel's count | Beside two runaway joins on 7 cores, the p99 of small aggregates was 23 and 25 ms, against 10 ms without spare threads. |
| **That, and none at all from 20 quick answers a second on** | 10 and 9 ms. A node that is busy with dashboards runs heavy queries as before. |

DuckDB's call for one task runs it to the end of its pipeline, so a thread could not be called back. The call that serves until it is told to stop runs tasks in slices.

## What DuckDB's limits missed

- **`max_temp_directory_size` is ignored among the start-up options.** Our test of it passed, but took 47 s: its query was endless,
  and spilled far past its limit. The limit is now set with `SET`, and the test uses a query that would succeed without it.
- **`memory_limit` does not count what percentiles collect.** A guard watches the process's memory outside the heap. See below.
- **Too many threads make a spilling sort fail.** The sort above got `53200` on 8 threads and passed on one. The pool now has at most
  one thread for each 256 MB.
- **A prepared plan keeps the hash tables of its last run.** After a failed `string_agg`, 168 MB stayed allocated for good. Plans of runs over 5 ms are no longer kept.

## Strings in flight

A [worker process](heavy-worker.md) has since replaced this.

A 16 MB value joined to 100,000 rows and concatenated took a process past 9 GB within one chunk, where no interrupt is heeded. The strings of expressions come
from an allocator that `memory_limit` does not count.

| option | verdict |
|---|---|
| Refuse joins of large values | Refuses honest one-to-one joins, and misses values that the query builds itself. |
| A limit on the process (`RLIMIT_DATA`) | Tried at 14 GB: the JVM could not start a thread, and the server hung. |
| DuckDB in a child process | Every scanned row would cross a pipe. Not built. |
| **Our own functions in DuckDB's allocators** | Exact, and the query that asks fails with an ordinary error in under a second. |

The C API has no way to set an allocator, so `MemoryBudget` finds five functions in the library's symbol table, and checks that the allocator holds the very pointers that it
expects before it replaces them. A release of DuckDB whose allocator differs fails at start-up, and so in every test; a library that does not name the functions gets a warning and no bound. We first bounded only the default allocator, and the query still ran away: expressions use
their database's. Then `max(text)` by group ran away, because it calls `new[]`. The translation now uses `arg_max`, which uses an arena.

## Which query holds the memory

The guard first stopped every heavy query. Counting by thread cannot do better, since DuckDB's workers change queries every 50 chunks. It now halts them one at a time, youngest first, and
asks the C library how much that freed. The one that held half or more fails. The others start again, which is safe for the same reason as a change of lanes.
