# A test paused the stream for which capture was waiting

**Found by** a model that ran new tests beside busy loops.

**How it showed.** `CopyTest.aCopyThatSeesATruncationAheadOfTheStreamGoesOn` saw its copy start over, in two of about twenty runs.

**Cause.** The test was wrong. It pauses PostgreSQL's sender, truncates a partition, and waits for capture. If capture still had a commit to pass on, its look at the catalog found the new file.
For a partition with no TOAST table, it then waits 5 s for the stream, and takes the file for a rewrite, [as the manual says](../../docs/reference/copies.md#a-table-that-gets-a-new-file).
Holding that look back by a lock made the test fail on both versions.

**Fix.** The table has a column of text, so the catalog proves that nothing was rewritten. It passes with the look held back. The test's pause of 500 ms stays: if that is too short, the test shows less, but does not fail.

**Test.** The same one. It still fails on both versions without [the fix that it guards](survey-ahead-of-a-truncation.md). `aCopyGoesOnWhilePartitionsThatItHasPassedAreDroppedOrTruncated` keeps partitions with no TOAST table.
