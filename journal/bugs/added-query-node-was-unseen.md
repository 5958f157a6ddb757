# Running nodes could not see or cancel an added node's queries

**Found by** an independent tester (a model), on adding nodes.

**How it showed.** `pg_stat_activity` lacked the new node's sessions, and a cancel request that reached an older node was lost.

**Cause.** `Activity` and `CancelRelay` took their peers from the file as it was at the start.

**Fix.** They ask `QueryPeers.known`, which has the nodes learnt of since.

**Test.** `ActivityIT` now adds its second query node to the running cluster.
