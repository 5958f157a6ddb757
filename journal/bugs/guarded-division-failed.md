# A guarded division failed where PostgreSQL answers

**Found by** an independent tester (a model), who tried what the manual admitted.

**How it showed.** `HAVING sum(q) > 0 AND sum(t) / sum(q) > 1` got `22012` in DuckDB. So did a filter on a subquery's quotient, a subquery or an inlined function's argument under `CASE`, and a range join with an empty side.
On PostgreSQL 18, subtracting an infinite time got `22008`, and `t.to_jsonb` or `(t).f` got `42703` on any version.

**Cause.** DuckDB reorders conditions, moves them into subqueries, and computes a subquery for every outer row. Only casts from text were guarded.

**Fix.** `GuardedOperands` also guards divisions, roots and logarithms, and a subquery's outputs by its own conditions. Any other error over a value goes to the companion, if the plan has a subquery, or something that can fail in a condition or an inner step.
The first error stands unless the companion answers. The two last forms go there as refusals do.

**Tests.** The lines of `corpus/mended.sql` with `sum(line`, and those of `companion-scripts.sql` with `java_rows`, `infinity` and `o.count`.

**Cost.** A true error of such a query comes later, since the companion reads up to the same row, and takes one of its places meanwhile. A guard is computed twice.

**Not chosen.** Asking the companion after every such error would also delay `SELECT sum(a / b)`, which no plan can answer.

**Left.** The error stands if rows have already left, or the companion is off, declines or passes `companion.rows`.
