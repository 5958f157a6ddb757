# A query node with a new folder served a restored bucket

**Found by** an independent tester (a model), in the recorded check, with a restore under tenants' queries.

**How it showed.** After a restore of the bucket, a node whose folder was new or old served the backup, with rows that had been deleted since. Its peer, which had kept its folder, gave `55000`. That lasted until capture had closed the bucket, and so without end while capture was away.

**Cause.** `RestoreGuard` knew only the position in the node's own folder.

**Fix.** A query node asks the others for theirs, as the built-in source does. It waits a second at most before it loads the logs, and keeps asking those that are silent. A head that it reads after an answer, and that is lower, closes the bucket.

**Second try.** A new tester (a model) showed that `applied` still went back after a restore that the built-in source replays without a copy. Peers now tell their highest applied position too (`LateNodeTest.orBeforeWhatAPeerRemembers`).

**Not chosen.** Passing the position in the nodes' agreement would leave no moment between a peer's start and its answer. It would change a protocol that must work beside 0.5.0.

**Tests.** `LateNodeTest.refusesABucketThatIsBehindWhatAPeerHasSeen`, which fails without the fix, and the tester's script.

**Cost.** A start takes up to a second longer beside a hung peer. Commits and queries do no more work.

**What stays.** If no query node that kept its folder is running, only capture can tell. A peer's applied position counts at once, so a node that is behind it, as after a pause, gives a needless `55000` for a moment. A further tester (a model) showed that.

**Later.** With PostgreSQL, a node that has no folder, and no peer with one, serves nothing until the metalog grows, since capture's first commit says whether the bucket has gone back. It notes no position meanwhile, or a restart or a second new node would vouch for it (`LateNodeTest`, `RestoredBucketIT`).
The built-in source fills a restored bucket again without saying so. Only a proof of freshness would do there, and a new node could then serve nothing during a backlog. That form stays open.
