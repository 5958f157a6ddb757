# After a restore of the built-in source with its bucket, positions came again

**Found by** an independent tester (a model), on restores.

**How it showed.** A feed's reader missed new entries with no error, since they took positions that it had passed.

**Cause.** Every byte was as after a restart.

**Fix.** A copy of a file has another inode and time of birth (`FolderStamp`). A leader whose folder is a copy, and which no running leader has vouched for, makes an empty commit at the time in microseconds before it takes writes. Capture records the gap, so a bound within it gets `72000`.

**Tests.** `RestoreIT.theBuiltInSourceSkipsPositionsAfterARestoreAndOnlyThen` and `RecoveryTest.positionsSkipOnceIfEveryFolderIsACopyButNotForOneOldDisk`.

**Not chosen.** Skipping at every restart would also cover snapshots of volumes, but programs and checkers count on positions without gaps.

**What stays.** A snapshot of a volume keeps its inodes. A backup from 0.5.0 has no stamp.
