# `min_position` answered from a lost history during a new copy

**Found by** an independent tester (a model), on restores.

**How it showed.** After a restore of PostgreSQL, a read that named its write's log address answered at once, without the write.

**Cause.** The restored log was shorter, so every new address counted as reached. Query nodes learned of the new history only at the end of the copy.

**Fix.** If the log is shorter than the last published commit, or is another one, capture announces the copy first (`Superseded.HISTORY`). No number then counts as reached, so such reads wait for the copy.

**Test.** `RestoreIT.aWriterWaitsForItsLogAddressWhileARestoredDatabaseIsCopied`.

**Cost.** The position moves by one before the copy, with the same rows. `verify` has to wait past that commit.

**What stays.** Until capture has reached the restored server, nothing in the mirror knows of the restore.
