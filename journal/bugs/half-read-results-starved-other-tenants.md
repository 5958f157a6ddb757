# One tenant's half-read results refused the others' heavy queries

**Found by** reading the journal's open ends, and then shown on a cluster.

**How it showed.** A tenant of a pool opened ten cursors on a join or a sort of 1.5M rows, and fetched 100 rows of each. Another tenant's `count(DISTINCT …)` then got `53200` for as long as they stayed open.

**Cause.** `PausedResults` ended results only for another user, and a pool is one user.

**Fix.** The worker is told the tenant, and goes by that.

**Test.** `QueryEngineTest.pausedResultsGiveWayToAnotherTenantsQuery`, whose second case failed before.

**Cost.** A tenant's paused result can now be ended for another tenant of its pool. Each request to the worker carries the settings that its query reads.

**Runaway queries, tried on the same cluster.** Beside twelve endless joins of one tenant, on three cores, another's lookups took 10 to 160 ms, and its heavy query 0.6 to 1.2 s in place of 0.15 s. Its long query took 19 s in place of 4 s. So runaways slow the others down, but did not keep them out. That was one run.
