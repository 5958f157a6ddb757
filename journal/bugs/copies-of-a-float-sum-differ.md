# `nullif` of a subquery's sum of floats and 0 gave 0

**Found by** a model that tried what [the fix of torn rows](subquery-row-was-torn.md) had left out.

**How it showed.** On 150,000 rows, `nullif((SELECT sum(f) FROM t WHERE a = x), 0)` gave 0, and the fields of `(SELECT ROW(sum(f), sum(f)) …)` differed.

**Cause.** The translation writes such a subquery twice, and each copy added in the order of its threads. That was taken for a matter of the last digit, but where terms cancel, one copy can be 0 and the other 1.

**Fix.** `Ties.canShowIn` counts a sum of floats, of which averages and statistics are made too. So a repeated subquery with one is computed once if it is uncorrelated, and otherwise adds in a fixed order.

**Tests.** `DifferentialTest.aSumOfFloatsIsTheSameWhereItIsTestedAndWhereItIsUsed` and two cases of `allPartsOfASubquerysValueComeFromOneRow`. All three failed before.

**Cost.** A correlated sum within `nullif` or `greatest` holds its rows in memory and sorts them. Over 5 million rows, with a heap of 1 GB on a shared machine, it took 2.3 to 2.6 s, and 0.3 to 0.4 s in 0.3.0. Far more rows may get `53200`.
Within `coalesce`, a division or `round` it takes as long as before.

**Not covered.** Two subqueries that the user wrote are two sums, and may differ, as in PostgreSQL's parallel plans.

**A new tester (a model) tried the code at `94f2e61d`.** About 2,900 generated correlated limits over shared, materialized and lateral unions agreed on 15 and 18. With a set or `row_number() OVER ()` between union and limit, 89 of 878 differed. 66 float aggregates in `nullif` and `greatest` agreed, on 60 rows only, so races between threads were not tried. Tests are stricter: the known bug's query is now an ordinary case; `JudgeTest` was only reformatted.
