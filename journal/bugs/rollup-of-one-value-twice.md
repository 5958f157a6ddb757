# A grouping set took two equal columns for one

**Found by** an independent tester (a model), who read the code and aimed at it on a real cluster.

**How it showed.** `SELECT region AS a, region AS b … GROUP BY ROLLUP (1, 2)` had no null in its subtotals.

**Cause.** PostgreSQL tells such keys apart by their places, and the dialect by their values.

**Fix.** The companion answers.

**Test.** `RoutesFuzzIT`, by `people.grammar`.
