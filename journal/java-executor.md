# Running queries in Java

## The problem

A query node needed 13 to 17 ms of CPU for one of the portal's queries, whose median tenant has a handful of rows. DuckDB's fixed cost alone was more than the budget of 0.8 ms.

## Whole inputs, a column at a time

| option | for | against |
|---|---|---|
| An interpreter of rows | Least code | A throw-away one lost to DuckDB from about 5,000 rows on. Large tenants set the mean. |
| Pipelines of batches | Bounded memory, warm caches | Each operator needs state that resumes. Join order must be guessed before any row is read. |
| **Each step takes all its rows** | An operator is one function. Sizes are known, so joins need no statistics. A join's output is counted before it is made, so a query that explodes is handed over for almost nothing. | Memory grows with the input. A limit needs help to stop early. |

Only the last was built. DuckDB is there for what does not fit.

- **Columns are lazy.** A step chooses rows, and a column is gathered or computed when it is read. That one rule gives late gathers after joins, select lists after limits, and subqueries only for the rows that reach their branch.
  It also gives what PostgreSQL's flattening does: `SELECT … FROM (SELECT 6 / k AS q, k …) WHERE k > 0` does not fail. No condition moves into a subquery, so barriers hold by construction.
- **A correlated step runs once,** with the distinct outer values as one more table. A cache of results for each outer row would pay a step's fixed cost for every row, and still need an index on the inner side.
- **A limit asks for a prefix** of its scan, series or recursion, and for one eight times as long if that gave too few rows.
- **Rows keep the order of nested loops** wherever an input has an order, or the step is correlated. So the usual order needs no sort keys, and two readers of one subquery agree.

## The crossover

One JVM with its client, tables in memory, no reuse of results, on a busy machine. Each cell has the CPU of the node and its worker in ms, Java / DuckDB. The scan's own cost is in both.

| rows | group by text | join and group | count distinct | window |
|---|---|---|---|---|
| 20,000 | 3.0 / 2.5 | 1.4 / 2.3 | 1.4 / 3.4 | 2.5 / 19 |
| 100,000 | 5.7 / 9.7 | 7.6 / 9.5 | 8.1 / 16 | 13 / 71 |
| 500,000 | 53 / 44 | 43 / 54 | 42 / 90 | 69 / 373 |
| 2,000,000 | 118 / 288 | 150 / 297 | 178 / 503 | 340 / 1,450 |

The first column includes compiling. The fastest single run was Java's in every cell: 0.1 ms against 0.3 to 2.2 at 1,000 rows. So no crossover in CPU was found.
`query.java_rows` is 1M for other reasons. From there DuckDB may use several threads, and Java's charges near a quarter of the memory for statements in a heap of 2 GB.

## The order of routes

A small tenant must not touch shapes, and a run that a shape answers must not plan scans, which can cost as much as reading them. But only planned scans tell a run's size.
So each translation remembers the values and window lengths that were not small. Others are taken to be like most of the last 16 runs. A run that DuckDB took is tried in Java again after 64.

## What it gave

`scripts/portal --scale 2`, with tenant runs, on a busy machine: 2.8, 1.5 and 1.2 ms of CPU a query in three successive steps of up to 2,000 queries a second, as the node warmed. All 2,733 checked answers were right.
In the second step the executor had 22% of the Java samples, scans 21%, translation 12% and the rest of a session 23%. Within the executor no method had over a tenth.
