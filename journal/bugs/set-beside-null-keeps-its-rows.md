# A set beside a constant null kept its rows

**Found by** the author (a model) of the fix of [W20](w20-aggregates-at-the-wrong-level.md).

**How it showed.** `SELECT generate_series(1, 3) + NULL` gave three nulls. PostgreSQL folds a strict call with a constant null before it looks for sets, and gives one.
So it does where the null is a column of a subquery that it pulls up, or comes from `(ARRAY[1])[2]` or `CASE WHEN false AND a > 1 THEN a END`.
We also answered sets under `AND`, `OR`, `NOT`, `IS TRUE` and `COALESCE`, and in comparisons of rows, which PostgreSQL rejects.

**Cause.** The number of rows depends on what PostgreSQL's planner folds, and nothing modelled that. The engine's own folding plays no part.

**Fix.** `Folder` follows the planner over the expression as it was written, and each column of a subquery carries its `Folding`: never, surely or perhaps a constant.
`SetArguments` cancels a set beside a sure null. Beside a doubtful value the set runs, and gets `0A000` at a row where that value is null. The places that allow no set get PostgreSQL's error.

**Tests.** `DifferentialTest.aSetBesideNullMakesAsManyRowsInEveryFunction` draws its calls from `pg_proc` and `pg_operator`, so it checks the list of strict functions.
`aSetBesideAnIndirectNullMakesAsManyRows` was the known bug's test. `corpus/mended.sql`, `corpus/errors.sql` and `folding.grammar` have the rest.

**Cost.** That refusal, also for some queries whose rows were right. Of 8,000 queries from `folding.grammar`, which seeks such nulls, 1,026 got it and none had wrong rows.

**Failed try.** The first fix looked for nulls in the translated expression. That has no trace of subqueries' constants, and spells `concat_ws(NULL, a)` as a strict call.

**A cancelled set** in `WHERE`, `CASE`, `COALESCE` or an aggregate, and a set compared with a subquery, were at first answered where PostgreSQL rejects them. The analyzer now counts the sets that it cancels. The last lines of `corpus/errors.sql` have those.

**Tried to break it.** 316 everyday uses of `unnest`, `generate_series` and `jsonb_array_elements` over outer joins, subqueries, unions and views were put to PostgreSQL 18 and a real cluster.
None was refused and none had wrong rows. `unnest(a) IN ('x', n)` [was answered](set-in-a-list-was-answered.md) where PostgreSQL rejects it.
