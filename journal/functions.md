# The source's functions are inlined

**Problem.** A call of any function of the database's own was refused. That was 56 of the 486 templates of the portal workload, and most policies that use a helper.

## How a body is run

Only the last option was built. The others were weighed by reading.

| option | why not |
|---|---|
| A DuckDB macro for each function | The body needs PostgreSQL's typing, which is done in Java for each call's argument types. Scans and shapes would not see into a macro. |
| Replace the call in the syntax tree | A body's column would capture an argument's name, and overloads can only be chosen once arguments have types. |
| **Analyze the body with its parameters bound to analyzed arguments** | Chosen. Later stages see the plan of the same text by hand, so pushdown, shapes and caches needed no change. |

What that needed besides:

- Aggregates, windows and sets in an argument are hidden behind slots, or the body would take them for its own. A volatile argument that the body uses twice becomes the one element of an array, and the body is mapped over that. A subquery would have been run once for all rows.
- `STRICT` adds a test only for an argument whose null the body does not pass on by itself. A boolean body becomes `tests AND body`, so that scans can use it. But that computes the body for null arguments too, so only a body that cannot fail takes that form.
- A scalar body gets `LIMIT 1`, unless it has one row by its form or asks for a primary key.
- PostgreSQL drops an unused argument that returns a set if its planner inlines the call, and not otherwise. The comparison with PostgreSQL showed that (1 row against 3), so it is refused.

## Overloads

The mirror's table of built-in functions is neither complete nor typed exactly as PostgreSQL's, which was good enough for refusing a rival and is not for choosing one. So each function comes with the signatures of its built-in namesakes, from the source.
Functions in other languages are listed too, since they may win.

## Capture

Event triggers announce each function, under the lock that views use. Bound bodies name tables and functions by oid. A poll finds what changes a description without DDL on the function.
The look for unseen DDL sums the `xmin` of the database's own functions, operators and casts, and compares in detail only when that changes and no notice is on its way.

Measured once on PostgreSQL 15, on a shared 32-core machine under a load of 60 to 170, so the figures are rough:

| with 3,120 functions, a third of them in SQL | time |
|---|---|
| A version of each function. This was the poll at first. | 20 ms, or 0.8 to 1 s while anything is excluded |
| A digest of the catalogs behind them. Now this is polled, and the versions are read only when it changes. | 2 ms, and the look below while anything is excluded |
| The look for unseen DDL, with all its other parts | 4.7 ms; 5.6 ms with 120 functions, so the difference is within the noise |
| Describing all, at each start of capture | 660 ms |

Creating 3,000, each in its own transaction, took 13.5 s.

## Exclusions

PostgreSQL records nothing of what a quoted body reads. Withholding every quoted body while anything is excluded would have refused `auth.uid()` for most who use it.
So each word of a body counts as a name, and the names are followed through views and functions. That errs towards refusing, except for a whole row that is compared with a literal.

## Not covered

- If one transaction renames a type while another creates a function that takes it, the function has the old name for that type until the next poll.

## An independent try

A tester (a model) wrote 120 functions in the style of a vehicle dashboard, and compared with PostgreSQL: 180 written queries on 18 (136 of them on 15 too), and 1,300 generated ones that nest calls three deep.
It also changed functions 16 ways under repeated prepared statements, and crashed PostgreSQL with 30 unread changes of functions. No answer was wrong.
One differed on 15 alone: a `STRICT` body `$1 = ANY ($2)` gives false there for a null and an empty array, and null in 18 and here.

| found | done |
|---|---|
| `XX000` when a `STRICT` body with `WITH` got an uncorrelated subquery: the shared copy was defined after a table that read it. | Each use now brings the definition along. |
| `a > 0 AND 10 / a > b` failed in a select list, in `FILTER` and under `NOT`, by hand as in a function. A caller cannot rewrite a function, so that mattered more. | Short leading terms are tested first, by `CASE`. |
| `f('mi'::unit)` was refused unless the query read a column of that enum. | A call's arguments may name the enums of its parameters. |

Left: a function with `FROM` or `WITH` computes its arguments even where a `CASE` around the call rules it out, as a subquery by hand does, so it can fail where PostgreSQL answers.
Any `SECURITY DEFINER` function does so with the arguments that are known early, to [hide its rows](row-security.md#an-independent-try).
Casts to composite types, `pg_typeof` in a body, and a few bodies without `FROM` that call a window or a set are refused. `postgres check` lists nothing for a role that could not install.
