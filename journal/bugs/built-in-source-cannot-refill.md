# The built-in source cannot fill a table or a bucket again

**Found by** reading (a model). It is open.

**How it shows.** After a lost file or an older bucket, only a backup helps, though the source has every row.

**Cause.** Its capture reads only the log, and a table's id and each position come from the source's own commits.

**Weighed, not built.** A transaction that writes every row again under a new id would use the present path, but is bounded by `source.max_backlog` and locks the table. A copy beside the log needs positions of its own, and the source numbers its commits without gaps.

**Test.** `RecoveryTest.anEmptiedBucketIsFilledAgain` is marked `@KnownBug`.
