# A limit does not stop a union that a subquery filters (open)

**Found by** an independent tester (a model), on recent fixes.

**How it shows.** `LIMIT 5` over a huge `UNION ALL` with `WHERE q IN (TABLE orgs)` times out. PostgreSQL answers at once.

**Cause,** by reading. `Shuffles.happenIn` counts a union's arms as an order, so `Arms.inTurn` puts a sort under the limit.

**Not tried.** Without that sort, [the second arm could come first](fallback-arm-was-sorted-by-value.md), which is a wrong answer. It has no test.
