# Which of DuckDB's rewrites may run

## The problem

Release 0.2.0 left all 33 of DuckDB 1.5.6's optimizers on. A comparison with PostgreSQL on 275,000 random queries traced wrong answers to four of them:
the wrong first row of a group, a dropped left join, an input with `random()` computed twice, and "equal or both null" never being unknown.
Our own tests had passed, because hand-written queries seldom have the shape that a rewrite looks for, and a NULL just there.

## The options

| option | for and against |
|---|---|
| Turn off those that were caught | Only reasoned. Two more were caught afterwards, and each release turns on new ones. |
| Turn off all | Only reasoned. Without `filter_pushdown` and `join_order`, a `FROM a, b WHERE …` is a cross product. |
| Flatten subqueries and order joins ourselves | Only reasoned. It is a second planner, and flattening proved mostly right. |
| **Name those that may run** | Built: `Optimizers` lists 13, and turns off whatever else `duckdb_optimizers()` has. |

One is cleared when ordinary queries need it and the generated queries, which aim at its patterns, show no difference with it on.
Several of the others could do nothing for us anyway, since our scans offer no statistics, filters or row ids.

## What it costs

Processor time of a query node in milliseconds, without its compiler and collector. Nodes with each setting mirrored one PostgreSQL and were asked in turn, on a busy machine with 32 cores.
Medians of 5 runs, and of 7 runs of 100 for the panels. Single queries vary by a third from noise alone. The fourth panel got a time bound, so that its answers were not reused.

| query | all 33, as in 0.2.0 | the 13 | the 13 and four more |
|---|---|---|---|
| TPC-H at scale 0.2, all 22 | 1,327 | 1,285 | 1,270 |
| Its queries with correlated subqueries: 2, 4, 17, 20, 21, 22 | 253 | 264 | 251 |
| The benchmark's five panels, summed, on 200,000 made-up shipments | 23.3 | 22.3 | 23.5 |
| `row_number() = 1` over 300,000 rows | 15 | 67 | 49 |
| `count(*) OVER (PARTITION BY …)` over them | 32 | 61 | 44 |
| `unnest` in `FROM` over them | 103 | 84 | 130 |
| 5,000 rows joined to 5,000 by `BETWEEN` alone | 14 | 204 | 255 |

The four are `deliminator`, `unnest_rewriter`, `statistics_propagation` and `compressed_materialization`, which we expected to miss and do not.
The last row is the real loss, and it grows with the product of the inputs: the join for two inequalities is off, so each row meets all that pass one of them.
That join failed with an internal error on 1,100 by 1,400 rows. Joins that also have an equality are hashed as before.

## What the generated queries found

`rewrites.sql` keeps a query for each row, except those that are refused.

| fault | where | remedy |
|---|---|---|
| `EXISTS (… a = b AND c <> d)` was true for a NULL. | `deliminator` | Off. It had been in our first list. |
| An internal error for a long `IN` list above an outer join. | `in_clause` | Off, likewise. We write lists of 24 and more as subqueries. |
| "Equal or both null" was false for unknown. | `expression_rewriter`, which also folds constants and finds join keys under `OR` | `IS NULL` is disguised, except where only truth matters, so that such joins are still hashed. |
| Two windows shared partitions. | The planner compares key lists by length and inclusion. | Each set of keys gets its own length. |
| `dense_rank() OVER ()` above a left join ended the process. | It reads a bound of a chunk that seems to be empty. | `rank()`, which is also 1. |
| `first_value` ignored the frame of an unsorted window; `count(*)` found rows in an inverted frame with `EXCLUDE TIES`. | Window operators | `nth_value(x, 1)`; `count(true)`. |
| `RANGE BETWEEN UNBOUNDED PRECEDING AND 0 PRECEDING` ended among peers. | The search starts from a position that was never set. | The mirror image of the frame, in reverse order. |
| `PARTITION BY random() < 0.3` made four partitions. | The key is computed twice. | Refused. |
| A correlated `ROLLUP` lost its total. | Flattening, which takes whatever reads a common table for correlated too | Each empty set is an aggregate of its own. |
| A correlated `LIMIT $1` was an internal error, and the largest limit with an offset gave no rows. | Flattening | The rows are numbered. |
| Internal errors for `WITH` inside subqueries. | Flattening | Common tables stand at the head of the statement, and correlated ones are copied to each use. A correlated recursion that holds further correlated subqueries is refused. |
| The copies of a correlated common table kept different rows among ties. | Each copy goes by its own threads. | [The ties are broken](bugs/copies-of-a-with-query-disagree.md). |
| The fields of a subquery's row came from different rows. | Each mention of the subquery runs on its own. | [It is materialized, or its ties are broken](bugs/subquery-row-was-torn.md). |
| A subquery with two rows failed in a branch of `CASE` that was not taken. | Flattening runs it first. | Its rows are collected, and counted where they are read. A division inside it can still fail early. |
| `array > ALL (subquery)` was wrong. | The join that marks rows | Sort keys are compared. |
| `-0` became `0` in a `real` or an array. | `DISTINCT ON`, `min`, scalar subqueries and `EXCEPT ALL` keep only a sort key. | Other forms, or the value travels as text. |

## Where PostgreSQL is no judge

- `first_value`, `last_value` and `nth_value` with `EXCLUDE TIES` pick as if the frame held the current row, also when it starts later. We first mended DuckDB's answer to the
  standard's, and it still differed. They are refused over such frames.
- An ordered subquery that is joined to something uncorrelated comes out in the order of whichever side the plan loops over. Generated queries ask for order only through lateral joins.
- `random()` in a lateral subquery is drawn for each outer row, unless the plan has a Memoize node or moves the subquery below a join. We draw for each row, and the comparison turns Memoize off.
- A test of a value's text is moved below a window that is partitioned by that value, though `0` and `-0` are one partition. Generated queries put `OFFSET 0` between them.
- PostgreSQL 15.18 answered one generated query wrongly. Its plan had one hashed subplan in two filters, and the subplan read an outer column; the count for a later outer row fitted an earlier one's value.
  Asked for that row alone, or with `OFFSET 0` in the `EXISTS`, it gives our answer. The grammar can still draw this shape.
- PostgreSQL 15.18 and 18.6 can [compute `(SELECT x.id)` for the first outer row only](bugs/correlated-with-over-a-shared-one.md).
