# A bucket that was filled again answered the past with the backup's rows

**Found by** an independent tester (a model), who tried to break [the built-in source's new copy](built-in-source-cannot-refill.md).

**How it showed.** On a query node that started after the copy, `as_of` a position since the backup gave the backup's rows. `applied` went back too, until apply had passed the copy.

**Cause.** Only nodes that had seen the bucket closed knew which positions to refuse, and only in memory.

**Fix.** The copy records its position as `served_from`, which `RestoreGuard` obeys. `History` also refuses the positions that the closing commit spans, which by reading were open beside PostgreSQL too.

**Test.** `RestoreIT.theBuiltInSourceSkipsPositionsAfterARestoreAndOnlyThen`.
