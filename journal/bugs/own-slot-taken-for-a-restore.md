# Capture took its own new slot for a sign of a restored bucket

**Found by** an independent tester (a model), on upgrades and recovery.

**How it showed.** After a lost slot, capture was killed while its new slot waited for an open writer. Every read then got `55000` for the whole new copy.

**Cause.** PostgreSQL finishes the slot without its client. The next run found a slot past the bucket's last commit, beside the trace of the old history, just as after a restore.

**Fix.** Unless the bucket has gone back, capture first notes its position in the trace. A later slot then proves nothing against a bucket that has that position, and still does against an older one.

**Test.** `RecoveryTest.aSlotThatCaptureMadeJustBeforeItStoppedIsNoSignOfARestoredBucket`.
