# Positions pass what a double holds

**Found by** a model, and listed as a known issue. **It is open,** and no fix has been tried.

**How it shows.** After the restore of a backup that is 105 days old, positions lie past 2^53. A client that keeps one as a double rounds it. After an earlier, short skip, 78 days are enough.

**Cause.** `PositionShift` skips a billion positions for each second that a lost history may have run.

**Test.** `FeedTest.positionsFitADoubleAfterTheRestoreOfAnOldBackup` is marked as expected to fail.
