# A set beside a constant null kept its rows

**Found by** the author (a model) of the fix of [W20](w20-aggregates-at-the-wrong-level.md).

**How it showed.** `SELECT generate_series(1, 3) + NULL` gave three nulls. PostgreSQL folds a strict call with a constant null before it looks for sets, and gives one.
We also answered sets under `AND`, `OR`, `NOT`, `IS TRUE` and `COALESCE`, and in comparisons of rows, which PostgreSQL rejects.

**Cause.** Every set in an argument was kept, since nothing recorded which of PostgreSQL's functions are strict.

**Fix.** `SetArguments` lists those that are not, and decides for functions and operators alike. Those places get PostgreSQL's error.

**Tests.** `DifferentialTest.aSetBesideNullMakesAsManyRowsInEveryFunction` draws its calls from `pg_proc` and `pg_operator`, so it checks the list. 97 of its 141 calls failed before. `corpus/mended.sql` and `corpus/errors.sql` have the rest.

**Left.** A parameter that is null cancels no set, which in PostgreSQL depends on the plan. A cancelled set in `WHERE` or `COALESCE`, and a set compared with a subquery, are answered where PostgreSQL rejects them.

**Tried to break it.** 37 queries on a real cluster and on PostgreSQL 15, and 12 more on the translator alone. It broke.
A `CASE` whose constant conditions lead to null did not cancel the set. That is mended, as is a `COALESCE` of such nulls, with lines of `corpus/mended.sql`.
**Still open:** we keep the set's rows where the null is a constant column of a subquery, `VALUES` or `WITH` that PostgreSQL's planner pulls up, or is `(ARRAY[1])[2]`.
And we cancel the set beside `concat_ws(NULL, a)` or `format(NULL, a)`, where PostgreSQL does not. In all of these the values are null on both sides, and the count of rows differs.
Of ten more queries with `CASE` and `COALESCE`, eight agreed. We keep the rows beside `CASE WHEN false AND a > 1 THEN a END`, and cancel them beside a `CASE` whose condition compares `concat_ws(NULL, a)`.
`DifferentialTest.aSetBesideAnIndirectNullMakesAsManyRows` marks these differences as a known bug. No fix was tried.
