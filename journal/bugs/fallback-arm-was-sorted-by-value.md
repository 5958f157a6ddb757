# A correlated `UNION ALL … LIMIT 1` gave the least value, not the first arm's

**Found by** a tester (a model) who read the fixes of [`WITH` queries](copies-of-a-with-query-disagree.md) and [repeated subqueries](subquery-row-was-torn.md).

**How it showed.** `SELECT price FROM special WHERE id = c.id UNION ALL SELECT 50 LIMIT 1` gave 50 for a special price of 90, in a `WITH` query that was read twice or `MATERIALIZED`, and within `nullif`.

**Cause.** `Ties` sorted the rows by their values, so that all copies agree. Without any sort, the engine takes whichever arm its threads deliver first.

**Fix.** `Arms` numbers the arms, and passes on each one's own order and primary key. `Ties` sorts by those first, and so does any other correlated limit that has no order.

**Failed try.** Only dropping the sort for a `MATERIALIZED` query with one reader still gave the second arm's row.

**Tests.** The lines of `corpus/mended.sql` with `UNION ALL` in a subquery. `DifferentialTest.allWhoReadACorrelatedWithSeeTheSameRows` holds that readers still agree.

**Cost.** A correlated limit over `UNION ALL` sorts its rows.

**Not covered.** The arms still have no order in an aggregate that is not copied. The manual promises none.

**A second try to break it** found two gaps, and a model that mended them found a third.

| gap | remedy |
|---|---|
| Within an arm that is a `VALUES` list or a set, a copied subquery took the least value and not the first. | Every arm passes on its order. A first try did so only for arms that read the outer row. |
| A union in a `WITH` query that is shared or volatile could give its second arm, as in 0.3.0. `Arms` wrote a `WITH` query out at its reader, which it could not do for those. | The `WITH` query itself gets the arms' numbers as further columns, once for all readers. |
| A limit that is no constant, such as a parameter, becomes a test of `row_number`, which had no order. | That number follows the arms, after any order that it has. |

`DifferentialTest.aCorrelatedLimitTakesTheFirstRowOfTheFirstArm` and `aCorrelatedLimitTakesTheArmsOfASharedUnionInTurn` had thirteen cases that failed before. The generator's `arms_query` draws such limits, and its first 6,000 queries gave no difference.

**A third try to break it** made a set from the union's rows. `(SELECT p.own UNION ALL SELECT '{fallback}') u(list), unnest(list) e` gave all first elements before any second one, since the place in the set was sorted before the arm.
`Arms` now knows how deeply each slot is nested, and puts an arm's number before the sets within it and after those around it. A `row_number() OVER ()` under such a limit follows the arms too, also within an expression.
Five cases of `DifferentialTest.aCorrelatedLimitTakesArmsAndSetsAsTheyAreNested` failed before.

The tester's generator went from 89 differences in 878 queries to 3 in 2,509. Two made sets from equal rows of a table with no key, whose elements mix. One had an uncorrelated `OFFSET`, for which the arms have no order.

**A new tester (a model) tried the code at `94f2e61d`.** About 2,900 generated correlated limits over shared, materialized and lateral unions agreed on 15 and 18. With a set or `row_number() OVER ()` between union and limit, 89 of 878 differed. 66 float aggregates in `nullif` and `greatest` agreed, on 60 rows only, so races between threads were not tried. Tests are stricter: the known bug's query is now an ordinary case; `JudgeTest` was only reformatted.

**An uncorrelated limit** took the second arm first if its select list had a correlated subquery, which the engine makes a join. `Shuffles` now counts a union's arms as an order that such a select loses, at the cost of a sort.
`DifferentialTest.anUncorrelatedLimitTakesTheArmsInTurn` tests it. A first try sorted under every limit over a union. It was dropped, since the engine kept the arms in turn in all of 29 other forms on 1.5 million rows.
