# A correlated `WITH` over one that is read twice: PostgreSQL's rows were the wrong ones

**Found by** the query generator, with the seed 1799231136023566.

**How it showed.** A `NOT EXISTS` kept four rows where PostgreSQL keeps two. It holds a `WITH` query that is filtered by `xx.id = (SELECT x.id)`, and that reads another `WITH` query twice.

**Cause.** A fault of PostgreSQL 15.18 and 18.6. `EXPLAIN ANALYZE` shows that the `InitPlan` for `(SELECT x.id)` runs once for seven outer rows.
With `x.id` in its place, or without the `WITH`, PostgreSQL gives our four rows. Asked for the row with id 3 alone, it keeps that row, which it dropped among the others.

**Fix.** None in the product. The comparison of generated queries counts a query apart if `EXPLAIN ANALYZE` shows such an `InitPlan` running less often than a step around it, and PostgreSQL gives exactly our rows without such subqueries.
At first it did not look at the plan, and so would have excused us where `(SELECT x.col)` rightly changes the answer, as by keeping a null from being folded. `JudgeTest` holds both cases.
`sharing.grammar` draws `WITH` queries within and around correlated subqueries. Its first 19,000 queries showed the fault once more, and no other difference.

**Test.** `DifferentialTest.aCorrelatedWithOverASharedOneGivesTheRightRows` replaces the known bug's test, which demanded PostgreSQL's wrong count. It asks us the same query, and demands the four rows by their ids, and as PostgreSQL gives them for `x.id`.

The search for related forms found [a wrong answer of ours](copies-of-a-with-query-disagree.md).
