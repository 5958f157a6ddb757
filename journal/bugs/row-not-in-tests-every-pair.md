# A row NOT IN a subquery tested every pair of rows

**Found by** a tester (a model) who read the fix of [S9](s9-queries-without-end.md).

**How it showed.** `(id, k) NOT IN (SELECT id, k …)` took 10 s for 300,000 rows against 50,000, and the time grew with their product. So did `IN` in a select list.

**Cause.** To tell unknown from false, a second subquery looked for a pair whose comparison is null. The engine cannot hash that.

**Fix.** A comparison is unknown only beside a null. So one subquery pairs the outer rows that have a null, and another the inner ones.

**Test.** `DifferentialTest.aRowIsLookedUpInASubqueryEvenWhereUnknownCounts`, with a million rows on each side. Before, it had not ended when its run was stopped after 400 s.

**Cost.** The subquery is translated three times, and no longer twice. Rows with a null still meet every row of the other side.

**Tried to break it.** 18 queries on a real cluster and on PostgreSQL 15, with nulls on either side, arrays and rows as fields, correlation, three levels of nesting, an outer join's `ON`, and 20,000 rows a side.
17 agreed, and one with an aggregate in the row was refused. Time was not measured.
