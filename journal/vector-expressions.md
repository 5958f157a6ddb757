# Expressions on vectors

## The problem

A portal's median query has a handful of rows, and its mean query about 30,000. `Evaluator` walks the tree for each row and boxes every value:
70 to 130 ns a row for one comparison or sum, and 500 for a guarded percentage. That is 2 to 15 ms for one expression of the mean query, whose whole budget is 0.8 ms.
The roofline of a step that reads one or two longs and writes one into a new array is about 1 ns a row.

## What was chosen

- **A scan's arrays are the vectors.** Floats stay bits, booleans stay longs and dates stay days. Converting dates to microseconds at the scan would fail for a date after the year 294246,
  in a row that a policy may hide.
- **A numeric is an unscaled long at its vector's scale,** with a byte for each row's shown scale if those differ. So a column of plain `numeric` is as fast as a `numeric(12,2)`. One value that does not fit gives its vector [128 bits](numerics-and-text.md).
- **A vector of one row stands for all rows.** Constants, parameters and a `CASE` that takes one branch cost nothing for each row, and no loop is written twice.
- **Branches narrow the rows,** and gather the columns that they read. Computing every branch and masking errors would spare the gather. But a column may be a subquery that fails, and row security depends on order.
- **A loop may decline.** On an overflow, an infinity or any error the boxed body runs for that batch, so errors have one source. Bodies on integers, floats, times and text are stated once, on primitives (`PrimitiveBody`).
  Numerics are the exception: their loops and `Numerics` are two statements, which `CompiledExpressionTest` compares.
- **Repeats are computed once:** by dictionary code, and for boxed bodies by a hash of the operands. Only tests that cannot fail run over a whole dictionary, since its unused entries may come from hidden rows.
- **Three pairs of calls are fused,** where the value between them would be boxed: a rounded quotient, the length of a difference of timestamps, and a numeric's text read as a float.
- **Transcendental functions call the C library,** as PostgreSQL and DuckDB do, for the same last digit.

## Numbers

From `ExpressionBenchmark`: a thread's CPU time under ZGC, on a busy machine, so good to about a third. Values are in random order, and each numeric column has five distinct ones.

| expression | 3 rows, ns | the same by `Evaluator` | ns a row of 30,000 |
|---|---|---|---|
| a timestamp `>=` a constant | 59 | 191 | 2.4 |
| a dictionary's text `IN` a list | 80 | 697 | 1.0 |
| `LIKE '%12%'` on unique text | 181 | 521 | 30 |
| numeric times integer | 114 | 636 | 1.5 |
| `round(100 * a / nullif(b, 0), 1)` | 275 | 1,466 | 7.3 |
| `CASE WHEN text = 'ab' THEN price ELSE 0 END` | 567 | 1,072 | 9.2 |
| `date_trunc('day', t)` in Berlin | 188 | 497 | 8.4 |
| `extract(epoch FROM a - b)` | 213 | 1,468 | 1.5 |
| the same, divided by 3600 | 647 | 1,716 | 185 |
| `to_char(t, 'YYYY-MM')` | 1,056 | 1,014 | 9.1 |
| `split_part` of a dictionary, and of unique text | 120, 215 | 545, 649 | 1.2, 20 |

## One loop for all functions, or a copy for each

A shared loop calls its function through an interface with many classes, which the JVM does not inline. `Loops` loads the loop's class file again for each function's class.
The shared loop is still there for batches under `MIN_ROWS_FOR_COPY`; raise that to measure it. Writing each loop out by hand would state every body twice, and was not built.

| ns a row | shared | copied |
|---|---|---|
| bigint plus bigint | 6.0 | 1.2 |
| `round(price * 2.20462, 2)` | 9.9 | 4.6 |
| `date_bin` | 5.9 | 2.9 |
| `floor(extract(epoch FROM t) / 300) * 300` | 35 | 17 |

A short `IN` of integers fell from 14 ns to 3.9 when its loop lost the early exit, which was mispredicted.

## What is left

- Grouping or sorting by a plain `numeric` still makes a text key for each value. Comparisons do not.
- The narrow decimals and the ASCII path of `lower` moved to `duckdb/Detours`. Three other forms that are made for DuckDB are still in the plan: the guards in `COALESCE`, `ExactQuotients`, and the second `CASE` that
  gives a numeric's scale. A repeated part is computed twice. Shapes and aggregates take the last two apart, so they cannot simply move.

## An independent try

A tester (a model) compared the whole executor with PostgreSQL 15 on a cluster, with generators of its own. The tables had 24 to 90,000 rows, some of them pending, under `en_US.UTF-8` and ICU.
Their columns were dictionaries, all null, all equal, numerics at the edge of a long, NaN, infinities, enums, and times around changes of the clock.

| what | how much | result |
|---|---|---|
| Expressions, joins, subqueries, grouping sets, windows and recursion | 42,000 queries, and 11,000 after the fixes | The faults below, and then none |
| The same statement with other literals | About 100 forms, 31,000 runs | Each difference was the same without sharing |
| Errors from hidden rows | 1,482 queries under three policies | None |
| `scripts/fuzz`, fresh seeds | 52,000 queries in each executor | None differed |
| Queries that explode, with time-outs and cancellation; cursors and `COPY` | 35, and a few | The long key below. The worst time-out came 2 s late. |

| fault | what was done |
|---|---|
| A dictionary of nulls was taken for a value. That also broke sorting an enum with nulls, and `strpos`. | It had just been found by the authors, whose fix covers these. |
| `x = ANY (ARRAY(SELECT …))` built its list anew for each row: over 2 s for 17,000 rows. | Rows that hold the very same array are searched together, and it is cast and charged once. Now 0.1 s or less. |
| A join copied a long dictionary text for each row, up to 1 GB that nothing charged. | Keys keep their dictionaries, and a growing column of bytes asks the budget first. |
| `GROUP BY b.a` failed if two columns were named `b`. | Only a bare name is looked up as a column. |

**Left.** `&&`, `@>`, `> ALL`, subscripts and JSON operators still go through a large shared value for each row. `&&` against 300 elements took 1.1 s for 17,000 rows, and DuckDB 0.1 s.
Nested `nullif` and `greatest` repeat their arguments at each level: 15 levels took 3 to 6 s. The pattern `{1,2}`, which PostgreSQL refuses, is accepted. All times are from a busy machine.
