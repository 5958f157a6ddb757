# A test's restored bucket could have a hole in its metalog

**Found by** one failure of `HistoryTest.positionsGoOnRisingWhenTheBucketAndTheDatabaseAreBothRestored` on a busy machine.

**How it showed.** Right after the restore, and before capture had started, the metalog's head could not be reached by reading on from its start.

**Cause,** from reading the code; it was not reproduced. The tests run capture in their own process, and closing it does not wait for an append that is under way. One that lands after the restore lies beyond the backup's last entry. A real node's writes end with its process.

**Fix.** `MirrorRig.restore` fills a new store, which the stopped node does not know. No assertion changed.
