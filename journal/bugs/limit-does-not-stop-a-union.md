# A limit did not stop a union that a subquery filters

**Found by** an independent tester (a model), on recent fixes. No release had it.

**How it showed.** `LIMIT 5` over a huge `UNION ALL` with `WHERE q IN (TABLE orgs)` timed out. PostgreSQL answers at once.

**Cause.** Such a limit gets a sort, or [the second arm could come first](fallback-arm-was-sorted-by-value.md). The sort waited for all rows.

**Fix.** `ArmLimits` gives each arm the conditions and the limit, so only those few rows are sorted.

**Tests.** `DifferentialTest.aLimitStopsAUnionThatASubqueryFilters`, and two more cases of `anUncorrelatedLimitTakesTheArmsInTurn`.

**What stays.** An arm with an order of its own, and a union in a shared `WITH` query, are still computed whole. `SessionStepsTest.aLimitStopsAUnionThatIsReadTwice` is marked as expected to fail.
