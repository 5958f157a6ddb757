# One deeply nested JSON value ended a query node

**Found by** a tester (a model) who looked for [other ways to end a query node](time-out-within-a-class-initializer.md).

**How it showed.** One row held a `jsonb` array 5,000 levels deep. A statement with `doc > '[0]'` recurred for other rows. When its shape was built, the node ended with a `StackOverflowError`.

**Cause.** Statements and JSON literals have limits on their depth, but stored values have none. A build reads all rows, on a thread whose death [ends the node](s6-c9-dead-threads.md), and only exceptions dropped the shape. No release ended for that.
Within one of DuckDB's calls an overflow was caught, but the client got `22023`.

**Fix.** An overflow drops the shape. In a call it gives `54001`, as it already did on a session's own thread.

**Tests.** `ShapeLimitsTest.aValueThatIsNestedTooDeeplyCostsOnlyItsShape` and `JavaCallsTest`, which fail without the fix.

**Cost.** Such a statement is scanned each time.

**Tried to break it.** On a cluster, the node outlived four such statements. For the deep row itself, `>` and `@>` were answered, `jsonb_strip_nulls` [got `22P02`](deep-json-was-called-invalid.md) from the limit of 1,000 levels on JSON that is read, and `jsonb_pretty` had not ended after two minutes.
