# A refill that unseen DDL restarted could resume from its old place

**Found by** a tester (a model) of the core, by reading.

**How it showed.** In a test only. The commit that restarted a column's refill still recorded the old one's progress, at page 6. Had capture crashed just then, it would have gone on from there, and left old values in the pages before.

**Cause.** Replaced copies were dropped at the start of a commit, but the audit can replace one later in the same commit.

**Fix.** A bookmark leaves out the progress of a copy that has been replaced.

**Test.** `CopyUnderFaultsTest.aRefillThatUnseenDdlRestartsLeavesNoProgressToResumeFrom`. Without the fix it fails only when that commit ends its batch, as about every other one does. So it restarts the refill four times on each version.

**Cost.** None.

**A new tester (a model) tried the code at `8cc60f23`.** Five rounds of a rewrite, an unseen rewrite and a kill of capture, on 2M and 4M rows, ended right. No kill is known to have hit the commit in question, so this is little more than a reading.
