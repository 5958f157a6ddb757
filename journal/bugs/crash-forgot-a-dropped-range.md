# After a crash, a dropped partition kept its range

**Found by** an independent tester (a model), on crashes of PostgreSQL.

**How it showed.** A partition that had no leaves of its own was dropped. A row of its range went to the default partition, which was truncated. PostgreSQL crashed before capture had read this, and the mirror kept the row.

**Cause.** A notice without its receipt has the table that it names copied again. The catalog found tables by their own oid or a leaf's, but not by that of a partition in between.

**Fix.** `MirrorCatalog` finds a table by a partition at any level, for every caller.

**Test.** `ForgeryAcrossACrashTest.theDropOfAPartitionWithoutLeavesStillFreesItsRange`.
