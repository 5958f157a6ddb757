# Feeding DuckDB from Java

Java scans and DuckDB computes, so every surviving row crosses from the heap into DuckDB, and every query pays to be planned.
At 200 queries a second, each millisecond of overhead is a fifth of a core.

## Options

The JDBC driver offers table functions in Java. Its native library also exports DuckDB's whole C API, which `java.lang.foreign` can
call. Both were timed in one throw-away program: three columns (bigint, decimal, text), DuckDB 1.5.6, single runs on a shared
32-core machine.

| wall time, in ms | JDBC table function, 1 thread | C API, 1 thread | C API, 4 threads (CPU) |
|---|---|---|---|
| Join of three 20-row scans | 1.21 | 0.77 | 1.61 (2.66) |
| Top 10 groups of 20 rows | 0.47 | 0.32 | 0.63 (1.06) |
| Top 10 groups of 100,000 rows | 8.8 | 3.7 | 5.6 (9.6) |
| Sums over 4M rows, from one reader | 195 | 75 | 82 (164) |

We chose the C API. The driver writes one value a call, and takes decimals only as `BigDecimal`. Through the C API a column of
longs is one copy, and a column of strings is one copy into native memory, with each row pointing into it.

The last column decided more than the bridge. With worker threads, a small query takes twice as long and three times the CPU,
and the calling thread spins while it waits. So small queries run in an instance that has no workers (see `sharing-a-node.md`),
and for large ones we drive DuckDB's tasks ourselves and sleep when there is none.

## A crash: the memory limit's exception

Reading a few 64 MB values ended a query node. DuckDB counts the strings of a chunk that it hands to a callback, and the C function
that adds a string does not catch the exception of the memory limit. It cannot unwind through Java's frames, so the process aborted.
Any string written while a lane was nearly full could do the same. Making the output refer to an uncounted vector would have been
simplest, but the driver does not export that function. So each callback keeps its strings in memory of its own until its next call,
and bounds what it writes: a scan stops joining batches at 4 MB, and a function fails with `53200`.

## A wrong guess: plans are not kept

`tidewater_scan(n)` finds its rows only when it runs, so that one plan could serve every execution. It does, but only without
parameters. Counting bind calls showed that DuckDB plans a statement with parameters again each time:

| join of three 20-row scans, in ms | prepared once | prepared each time |
|---|---|---|
| With a parameter | 0.93 | 1.19 |
| Without | 0.36 | 0.97 |

Passing values through a scalar function might save that half millisecond, a tenth of a core at the benchmark's rate. It would
also cost constant folding and fresh row estimates, so we did not build it. Most parameters are in filters, though, and those have since left the SQL (`query-cost.md`).

## On the running cluster

With 6M rows and 300 queries a second on a heavily loaded machine, a session's thread spent 0.8 ms of CPU on `SELECT 1`, 2.6 ms on a
filtered aggregate, and 4.4 ms on a three-table point join. About half of that was DuckDB and its allocator. `COPY` sent 1.5M rows a second (180 MB/s) to psql.

## Traps

- A virtual thread inside DuckDB pins its carrier, and a scan calls back into store I/O, which needs one. Sessions on query nodes
  are therefore platform threads.
- Destroying a streaming result leaves its query in place. It must be interrupted and fetched once more.
- DuckDB clears an interrupt when a query starts, so a watchdog repeats it every 10 ms.
