# What a query costs apart from its scans and its execution

A portal sends `BEGIN; SELECT set_config(…); query; COMMIT` with its literals written in. The aim was 100 µs of processor time for all four. It is met on busy cores and for recurring queries only.

## How it was measured

A node on 8 cores got Kestrel's tenant templates under row security from 128 connections. Its router was replaced by one that gives no rows, so everything up to the bound scan requests ran.
Figures are the session threads' processor time for each query, kernel included. Each is one run on a shared machine, where the same build varies by a fifth.

| | as fast as it goes | 6,000 or 8,000 a second |
|---|---|---|
| With the translations described below | 86 µs | 223 to 292 µs |
| Rights, catalogs and conventions compared by identity; read settings parsed once | 71 µs | 157 µs |
| And huge pages, which small heaps lacked | 64 µs | 124 µs |
| The same with virtual threads, poller included | 60 µs | 149 µs, and a p99 of 6.9 ms against 0.5 |

The same code costs twice as much on cores that sleep between queries. The profile is flat: the kernel has 28%, for one read, one write and the wake-ups, and no Java method has over 2%.
That suggests cold caches, and the gain from huge pages fits it. Virtual threads gain nothing, and DuckDB would pin their carriers, so sessions keep platform threads.

Collectors, at 8,000 a second and a load of 50 to 100:

| heap | collector | warm, no novel queries: sessions + collector | still compiling, 2% novel |
|---|---|---|---|
| 2 GB | G1 | 124 + under 2 µs (the run above) | 322 + 2 µs |
| 2 GB | Parallel | not run | 232 + under 2 µs |
| 2 GB | Shenandoah | not run | 348 + 15 µs |
| 16 GB | G1 | 150 + under 2 µs | 248 + under 2 µs |
| 16 GB | Shenandoah | 139 + 6 µs | 399 + 15 µs |

The caches were nearly empty, so this says nothing of pauses with a full heap. It gives no reason to change a collector.

## Translations

Only values that `WHERE` compared with became parameters, so a time in a select list cost a translation for each run.

- **All literals at once** would be simplest. But constants make better plans for patterns, units, zones and divisors. So a literal that is no time and no compared value gets four translations first.
- **Checking the finished plan**, as before, misses a literal whose expression was dropped, and whose error PostgreSQL still raises. Now the analysis notes each expression that it would have computed.
- **Ordinary parameters** have one type, where `'1'` may be a number in one place and a text in another. These are typed at each use.

Running the corpus with parameters in place of all literals found five differences, each of which now keeps its constant: a negative zero, the bounds of a series, a row's null test beside a set, a null that folds beside a set, and a frame's offset.

A miss takes about 2 ms: analysis 50%, rewrites 19%, printing DuckDB's SQL 13%, pushdown 7%, and no method over 4%. With 2% novel queries that is 40 µs for each query.
Printing lazily would save 5 µs of those. It was not built, since printing also finds each scan's columns, and the values that row security needs computed before any row is read.

A new translation waits in a queue of 32, and is kept only once it is asked for again. Otherwise novel ones would fill a sixteenth of the heap with old garbage.

## A restart

On a new process at 6,000 queries a second, a query cost 1,156 µs in the first ten seconds, 362 in the next ten, and 240 after that.
The warm-up needed a busy peer, and took only the 500 newest samples. It now also takes two of each recurring form, and a node keeps its own on its disk.
A lone node does not wait for that rehearsal, since its clients have nowhere else to go. What this gains was not measured.
