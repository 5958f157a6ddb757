# Through Iceberg, feeds failed after a clean restart

**Found by** an independent tester (a model), on [the change to feeds' gaps](gaps-in-feeds-were-separate-cases.md). No release had it.

**How it showed.** After a restart of PostgreSQL and the mirror, reads by position or without a filter got `EntriesAreMissing`. The filter by `tidewater.oldest_position` left out all earlier entries.

**Cause.** Such a restart skips positions. Each skip had become a failing file, to stop readers whose last position was lost in a restore, and the oldest position was raised past it.

**Fix.** That is undone. The catalog sees no filter, and a file that `_position > last` selects is also selected for every earlier `last`. So no file can stop a reader within a skip and spare one before it.

**What stays.** With PostgreSQL [the older bug is open again](readers-by-time-passed-a-restore.md): a reader within a skip must compare its position with the summary's list.

**Tests.** `ServedTablesTest.aFeedGoesOnAcrossSkippedPositions`, and the unfiltered scan in `FeedHistoryIT.anExcludedColumnDoesNotComeBackWithKeptEntries`. `ServedTablesTest.aReaderFromASkippedPositionIsStopped` is a `@KnownBug`.
