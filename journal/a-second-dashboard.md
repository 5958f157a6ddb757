# A second dashboard

**Question.** Do shapes serve a schema that they were not made for? `scripts/bench-dashboard` has 17 panels of a subscription service, written as BI tools send them, with literals inlined.
PostgreSQL holds 4M events and takes 1,000 more a second. One client runs each panel back to back, and the figure is its mean wait in ms. Each column is one run.

The panels were written by one who had read the code and a list of likely gaps, and before anything was changed for them. **Then, shapes answered 3 of the 17.** Now they answer 14.

| panel | `49b3cd98`: shapes off | on | `33c6218d`: shapes off | on |
|---|---|---|---|---|
| Error rate, with `CASE` and `HAVING` | 10.4 | **0.25** | 5.2 | **0.22** |
| A dimension, in a subquery | 12.8 | **0.33** | 0.88 | **0.34** |
| A window on a partner | 44.7 | **0.12** | 21.6 | **0.24** |
| A series by epoch | 45.7 | 42.6 | 26.2 | **0.44** |
| `count(DISTINCT)` | 14.2 | 13.9 | 5.2 | **0.80** |
| An `IN` list | 11.5 | 12.4 | 3.6 | **0.14** |
| `WITH` | 14.2 | 14.3 | 4.2 | **0.12** |
| Extremes of floats | 5.2 | 4.3 | 1.4 | **0.16** |
| The latest rows since a bound | 0.69 | 1.5 | 0.43 | **0.23** |
| A `numeric` without a scale | 0.10 | 0.09 | 0.12 | **0.15** |
| Scalar subqueries | 9.4 | 8.5 | 2.7 | **0.77** |
| Share of the total | 2.8 | 5.7 | 0.41 | **0.75** |
| Totals joined to a dimension | 10.6 | 10.5 | 0.23 | **1.4** |
| Gaps filled | 0.96 | 1.3 | 0.22 | **1.8** |
| An optional filter | 11.6 | 11.5 | 4.7 | 6.3 |
| Mean of floats | 6.1 | 5.6 | 1.9 | 1.8 |
| A percentile | 25.7 | 19.7 | 11.3 | 10.8 |

Bold figures came from shapes. The first two columns are from a busy shared machine, and the last two from two virtual machines of 8 cores, of which the one with shapes was the slower.

Four maintained panels were **slower** than without shapes. A panel with at most 20 values that is sent thousands of times a second mostly hits [the result cache](result-cache.md), which a maintained answer does not use.
Parts also pay for a run of DuckDB. We expect that not to matter where a position changes more often than a value recurs, but did not measure it.

## What is above a grouping

| option | outcome |
|---|---|
| Window functions, joins and set operations in Java | Reasoned only. Each would be a second implementation with PostgreSQL's rules to match. |
| **DuckDB runs the rest of the plan, with each shape's rows as a table** | Taken. It covers all of them at once, for under a millisecond or two. |
| `count(DISTINCT)` in the same way | Reasoned only: it would hand over 45,000 rows for each run. The shape counts them itself. |

## Not covered

- A sum of floats depends on the order of its rows, and cannot be subtracted from.
- With literals inlined, `3 = 0 OR project = 3` is another statement for each value, and each must earn a shape of its own. With parameters, two shapes serve all.
- The series by epoch computes numerics for each row, so its build took 14 s of processor time for a million rows.
