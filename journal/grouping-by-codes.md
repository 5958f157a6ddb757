# Grouping by codes, and what is left above the scans

## The problem

[At full size](portal-at-full-size-2.md) a tenant's query cost 3.9 ms of a core, and the gate needs a half or a third of that. This entry is about everything but the scans.
**It gained about a sixth. No part of what is left would give another.**

## The measure

One node of the [model](../docs/reference/benchmark.md#the-model) at 1 in 128 had the full size's numbers of runs, no commits, and neither shapes nor reused answers. Each tenant but the largest opened two pages, which is 14,040 queries.
Two builds got the same queries at the same time, on four shared cores of a busy Xeon. Figures are a node's processor time for each query, without its compiler. Their answers were equal.
**One build's time varied by a fifth from minute to minute,** so a single change is judged by its share of a profile.

At first the scans had 35% of the samples, the executor 32, a statement's fixed cost 23, and other threads 10. Five templates had 38% of the time, and four of those join line items.

## What each change gave

| seen | change | afterwards |
|---|---|---|
| Each run hashed and copied every distinct string that it met: 9.3% | A node already has one table of strings for each column. Vectors now name it as their *codebook*, so keys are numbered and held sides copied by their codes. | 3.1% |
| A scalar subquery's value was repeated for each row, and then cast for each: 0.7% | It stays one value. | Under 0.2% |
| Proving the stack before each 64 kB from the budget: 1.5% | A budget that is mostly free gives a megabyte at a time. | 0.1% |
| A constant `LIMIT` inlined a function and threw an exception: an eighth of a translation | It is taken as it is. | None |
| Walks of plans listed all parts of each expression. Each run derived its requests anew, and each new plan its ways to spread. | Calls know whether they hold a subquery. The others are made once, or only for large runs. | Not told apart |

| these together, in ms | before | after |
|---|---|---|
| All tenants, five warm rounds | 2.19, 2.32, 2.11, 1.95, 2.18 | 1.83, 2.15, 1.78, 1.65, 1.76 |
| The hundred smallest, three rounds | 1.15, 1.18, 1.24 | 0.95, 1.04, 1.16 |

Codes were first numbered in an array that needs no clearing, at two lookups a row. Clearing 50,000 places for one lookup is cheaper. With that, and with `min` and `max` keeping codes, the five templates that group by SKU went from
3.89, 3.72, 3.68 and 3.24 ms to 3.45, 2.83, 2.85 and 3.01.

The kernels' own paths for small dictionaries were removed, since a function of one string is computed for each entry before a kernel sees it. Concatenation, extremes in windows and a recursive `UNION` now share the grouping's code. None of that was timed, and nor was TPC-H.

## What was tried or weighed, and left

| idea | why not |
|---|---|
| Compare a numeric column with an average by its longs | Built. It saved about 1% of the one template that does so. |
| Let the thread that reads a peer's call answer it | A forwarded statement has two round trips in a row, with the agreement beside the second. It takes four packets and five wake-ups. This would move one wake-up aside, and save none. |
| Send a translated plan to the owner | Translating there is 0.8% of a node at full size. |
| Take no turn on a core for a known translation | It is 0.5%, and an overloaded node refuses statements there. |
| Print DuckDB's SQL only when it is needed | It is a quarter of a new translation, but also finds the scans' columns and some errors. |

## What is left

| | share | of |
|---|---|---|
| The executor's streaming. Numbering codes has 2.1 of that, and joins 2.1. | 12% | Full-size nodes at 7,500 and 12,500 queries a second |
| The asking node's part of a statement, of which forwarding is 2.9 and translating 1.8 | 11% | The same |
| Differences of times, which are boxed intervals, and other functions without a loop | 2% | The model, with all templates equally often |

A query of a tenant without rows, within `BEGIN`, `set_config` and `COMMIT`, took 0.48 ms of its session's thread on that machine. The 2% of queries that are new had a tenth of the node's samples, and writing the answer 5%.
That is cold code, with no other step over 4%. So **24,000 queries a second on eight cores is not in reach by such changes,** and `scripts/portal` was not run again.
