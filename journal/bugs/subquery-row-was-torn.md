# The fields of a subquery's row came from different rows

**Found by** a model that looked for more of the kind of [the copies of a `WITH` query](copies-of-a-with-query-disagree.md).

**How it showed.** `to_json((SELECT s FROM s WHERE a = x.a ORDER BY b LIMIT 1))` gave one row's `id` beside another's value, on a large table with ties in `b`.
`CASE (SELECT … LIMIT 1) WHEN …` matched none of the values that the subquery could give.

**Cause.** A translation repeats an expression to take a row apart, or to test a value before using it. The engine runs each copy of a subquery on its own, and each chose among ties by the order of its threads.

**Fix.** `RepeatedSubqueries` finds the subqueries that the written statement holds more than once, and that have a limit, `DISTINCT ON`, a window, a collecting aggregate or [a sum of floats](copies-of-a-float-sum-differ.md). The statement is then written again.
An uncorrelated one becomes a materialized table. In any other, `Ties` fixes the order.

**Test.** `DifferentialTest.allPartsOfASubquerysValueComeFromOneRow`. The generator draws such subqueries, though on tables too small to show the fault.

**Cost.** Such a statement is written twice, and its correlated subqueries sort by more keys.

**Later.** A row compared with `IN (SELECT … LIMIT n)` read the subquery once for a match and again for nulls. Such a subquery is now a shared table (`DifferentialTest.aRowIsComparedWithOneChoiceOfALimitedSubquery`).

**Tried to break it.** A tester (a model) found that [a fallback lost its place](fallback-arm-was-sorted-by-value.md) within `nullif` and `CASE`. The sort also costs: `to_json` of one row among 600,000, for three outer rows, took 9.8 s against 2.2 s in 0.3.0. A control suggests that load was half of that ratio.
