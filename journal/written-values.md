# Telling scans of the values that a query writes out

**The problem.** A tenant's query costs only its own rows if every scan is told of the tenant, or of a scan that is. On Kestrel's 430 tenant templates the hints were already complete:
when the other tenants grew fivefold, seven templates read more, all because `StatementScans` judged a 60-row table not worth narrowing. That says little about other people's SQL.
So 52 other ways to ask for one owner's rows were written down (by a model), and each scan's hints were inspected. 41 left a scan without any.

**What was built.** The 41 fell into kinds. A kind was mended if an indexed PostgreSQL answers it without reading the table, or if policies are often written so.

| kind | examples | rule | forms gained |
|---|---|---|---|
| A value written in a subquery | `= (SELECT $1)`, `WITH params`, `VALUES`, `unnest` | Such a column is narrowed to its values, and `Flow` carries that on. | 9 |
| A choice of equalities | `a = 1 OR a = 2`, `(a, b) IN (…)` | The union of the lists stands beside the `OR`. | 3 |
| A test inside another | `IS TRUE`, `coalesce`, `CASE` on a setting, `IS NOT DISTINCT FROM`, `id::text = …` | The reader looks through it. | 6 |
| An array that a subquery collects | `= ANY (ARRAY(SELECT …))` | A semi-join. | 2 |
| A grouping's key | `HAVING owner = 5`, a key of every grouping set | Passed to the grouping's input. | 2 |

**Hints, not rewrites.** Replacing `(SELECT x)` by `x` in the plan would also let ranges and limits through. It was not built, because it changes errors:
PostgreSQL never computes that subquery for an empty table, and a value that is known early is computed before any row is read. A `Condition.Hint` whose operand fails says nothing, and the query then meets the error or not, as before.

**Left out,** 19 forms. PostgreSQL reads the whole table for most: `NOT IN`, `IN` under `OR`, `EXCEPT`, `INTERSECT`, full joins, a filter on a correlated scalar, a `WITH` query that is read twice.
These it answers by index, and we do not: `IN` over a `UNION`, `key = (SELECT …)` where only a unique constraint proves that there is one row, `BETWEEN 5 AND 5`, a join on a cast or on an `OR`, and a correlation inside a subquery's `ON`.

## An independent try

A tester (a model) generated 19,000 queries that nest these forms in outer joins, grouping sets, set operations, windows and shared `WITH` queries, on twelve kinds of column.
No answer differed from PostgreSQL 15's. About 630 were refused, most for a cast to an enum that comes before any table with that type.
