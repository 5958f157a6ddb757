# A worker's slow start failed the neighbours of a query that ends workers

**Found by** `WorkerTest.aQueryThatEndsEveryWorkerFailsAndItsNeighbourDoesNot`, once, in a run of CI beside other load. The neighbour failed after 37 s.

**Cause.** A query that has lost two workers gets a probation, and is blamed if the worker ends during it. Its four seconds included the start of the next worker. By that run's time, each start took longer, so the culprit was not blamed, and both queries went on to their eighth loss.

**Fix.** A probation begins when the worker is ready, and the next one waits for it. That test is unchanged.

**Test.** `WorkerTest.aWorkersSlowStartDoesNotUseUpAProbation` pauses a starting worker for 8 s. It failed without the fix.

**Cost.** Each probation ends later by a worker's start. Queries that await one are no longer taken in order.

**A new tester (a model) tried `001c7bb7`.** One run on 18: two workers killed and the third paused for 7 s under three queries. Two answered rightly, and the third got its statement timeout on time. No query that itself ends workers was tried. No existing test changed.
