# A paused capture node kept the lock that it had queued for

**Found by** an independent tester (a model), on the fix for capture's place in lock queues. No release had it.

**How it showed.** A node that was paused or cut off in the queue got the lock, and kept it without limit. The application's next `TRUNCATE` waited behind it, and every reader behind that. With the publication's lock, no new table was mirrored, even after a takeover.

**Cause.** `LockQueue` locks, works and commits in three round trips, on a connection that had no limit on idle transactions. The reading of privileges had the same mistake, and kept a snapshot and locks on the catalog.

**Fix.** Both have the limits that a copy's connections have, so PostgreSQL ends the session after 15 s. Capture's other transactions had limits already: 5 s on the lease's connection, and 60 s for a survey.

**Tests.** `aNodeThatIsCutOffInALocksQueueDoesNotKeepTheLock` and `aNodeThatIsCutOffWhileItReadsPrivilegesDoesNotKeepItsTransaction` in `StallTest`. A first form of the former passed without the fix: it froze only one connection, and capture could still reach the server on others.

**Cost.** None.
