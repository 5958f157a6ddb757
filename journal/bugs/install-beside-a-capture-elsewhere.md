# A capture node that ran elsewhere undid the choice that `postgres install` had made

**Found by** a tester (a model) who read the fix in [install-with-a-new-exclusion.md](install-with-a-new-exclusion.md).

**How it showed.** Capture ran from another file, an exclusion was lifted, and `install` exited 0. Capture wrote its old choice back, and `up` then refused the cluster's own file as an old one.

**Cause.** A node compared its settings only with the mirror's record, and a choice that `install` makes is not there until a node has published it. The check for old files passes whatever leaves more out.

**Fix.** A node also refuses if the database has replaced its choice since the node started (`StaleSettings`). It checks that under the lock that `install` takes, since a node that stands by takes over just as `install` stops the leader.

**Tests.** `LastingExclusionsTest.aNodeThatLeadsDoesNotUndoAChoiceThatIsInstalledBesideIt` and `aNodeThatStoodByDoesNotUndoAChoiceThatNoneHasTakenUp`.

**Cost.** One more connection when a node starts. Such a node stops until it is restarted, and `install` says so.
