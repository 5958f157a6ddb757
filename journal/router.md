# One router, passes over the plan, and shapes that fit

## The problem

A Java executor, rows stored by tenant and forwarding between nodes each add a way to answer a query. In 0.4.0 there was no place to add one:

- A query was offered to a list of shortcuts, each of which called the next. `EXPLAIN` could not say where it would end up.
- The printer moved filters into scans through a callback, so there was no plan that said what would run.
- Two child processes each had their own launcher, protocol and watchdog.
- On some 490 dashboard templates, maintained queries made a node slower than having none. Waiting counted as the cost of a scan, so a slow node built more shapes. They outgrew their memory together, and were built again.

## Passes

`Rewrites` lists functions from plan to plan. `PlanMapper` is the copy that they share, taken out of `ShapedParts`.

| question | options | choice |
|---|---|---|
| Where exact filters go | Into `Plan.Scan` for every route, or only in the copy that is printed | The copy. Shapes and lookups divide a `WHERE` in their own ways, and would have had to put it together again. |
| What `Pushdown` reads | The plan before or after that pass | Before. `WHERE false` moves into one scan, and must still narrow the others. |
| `key = (SELECT …)` | Run the subquery first and bind its value, or make it a semi-join of two scans | The semi-join, which scans already have. It applies only if the subquery cannot have a second row: otherwise an emptied scan would hide PostgreSQL's error. |
| Outer joins | Only under the same `WHERE`, or through subqueries, groupings and `UNION` | Through them, since views hide most outer joins. 400 generated queries are compared with PostgreSQL. |

The plan still holds DuckDB's aggregates and the SQL of its operations. Lowering them in a pass of their own is not done.

## Routes

There are four: by key, maintained, totals on all nodes, and DuckDB. A shape as a whole and shapes in parts are one route, and DuckDB's three places are a `Placement` within one.

Choosing once and for all was not possible for two of them. Only reading shows whether a key's prefix has 10 rows or 10,000, and a plan that remembered "too many" would send a small tenant the large one's way.
A shape can lack one run's rows. So those two hand over to a later route. A spread scan could too, for an overflow or a node that was reloading. It now raises the first, and holds on to its caches against the second.

A `Fragment` of a plan and its splits was left out. The one thing that travels today is a split whose totals are wanted, and a wrapper would have had no second user.

## One kind of worker

| option | |
|---|---|
| One process for DuckDB and shares | Shares make gigabytes of garbage a second and run at a low priority. The worker has a young generation of 48 MB and runs dashboards too. Not tried. |
| One program, started twice with different heaps | Chosen. It removed three classes and about 100 lines, and shares gained the worker's watchdog. It costs the second process two idle DuckDB instances. |

## Memory

`MemoryAccount` replaces five counters, and a part charges its whole. `MemoryGuard`, `WorkerMemory` and `PausedResults` stay: they measure what DuckDB and the kernel report, which nobody can charge in advance.

## Admitting shapes

| question | options | choice |
|---|---|---|
| A run's cost | Its time, or its thread's processor time plus its time in a worker | The second. A worker's threads are shared, so only time can be measured there, and the lanes bound how far that inflates. |
| Size before a build | A formula, a sample, or the build itself | The formula is right only for windows: groups may be ten or ten million. So it is capped at an eighth of the memory, few builds start together, and a dropped shape's true size counts for 10 minutes. |
| Size after a drop | Bytes for each row, or bytes | Bytes for each row came first. A shape that was built on an empty window would then have been ruled out for good. |
| Upkeep | Always below the scans' cost, or only once it adds up | Only then. On an idle node a shape that loses processor time still answers sooner. [Later](large-tenants.md) that was left to common shapes alone. |
| Finding a shape after DDL | By its SQL and constants, or by the whole plan | The plan, as a `PlanKey`. DuckDB's SQL lacks the conditions that scans test, and a view or a policy can change those under the same text. |

One run of each release, side by side, on 428 templates at 4M rows, 100 queries and 1,000 commits a second, with 8 cores and a heap of 3 GB for the node:

| | 0.4.0 | with these changes |
|---|---|---|
| Processor time for a query | 45 ms | 29 ms |
| Timed out | 21% | none |
| Wrong answers, of about 1,200 checked | 0 | 0 |

The machine had a load of 165 on 32 cores, and both fell behind, so this says nothing about latency. Another run of 0.4.0, on nearly the same templates at a load of 74, took 36 ms. The changes were not measured one by one.

## An independent try

A tester (a model) compared real clusters with PostgreSQL, on generators of its own, and found no wrong answer and no leak.

| what | how much |
|---|---|
| Nested outer joins under strict and lenient conditions, with groupings, windows, limits, `WITH` and lateral subqueries | 5,700 answers |
| The same under six sets of policies on parents and children, and through views with and without barriers | 4,500 answers |
| Expressions that fail on just the hidden rows | 5,600 answers |
| Policies on tables with covering indexes | 3,500 answers |
| `key = (SELECT …)` across 18 types, and subqueries that only seem to read one key | 680 queries |
| `scripts/fuzz` with `relational_query`, on fresh seeds | 5,000 queries |
| 17 recurring queries for 5 combinations of role, tenant and zone, through 26 changes of tables, views, functions, enums and policies | 14,800 answers, 6,700 reads of shapes |
| Queries that differ only in a collation, a scale, an interval's unit or a setting | 1,300 answers |
| 14 clients with 12 tenants and random time-outs, while workers were killed 14 times and paused 8 times | 4,300 answers, 180 spread scans |

After the faults no query was running or queued, and the memory for statements was at zero. `FairnessTest` now has tenants come and give up at random.

What is left:

- Four answers differed from PostgreSQL 15's. Each had a `ROLLUP` over two columns of a subquery that are the same column. On a reduced case, PostgreSQL 18 answers as the mirror does.
- DuckDB refuses about one in 70 of these joins, such as one with `(SELECT …) > ALL (array)`. 0.4.0 answers none of those 83 either.
- A worker that stays paused holds its queries for a minute, until the node replaces it. Spread scans wait too.
- Stored shapes need 50 million rows, and were only read in the code.
