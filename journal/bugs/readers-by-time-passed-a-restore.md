# Readers by time or through Iceberg passed a restore or a step of the clock

**Found by** an independent tester (a model), on feeds, and by reading.

**How it showed.** After a restore of the built-in source, `_commit_time >` a lost commit's time got no error, nor did any Iceberg reader. After a step back of the clock, an Iceberg reader by time missed entries, and so did one by SQL that added any bound of `_position`.

**Causes.** A skip of positions had no times. No file stood for a step of the clock. The check of the clock ran only without a bound of `_position`.

**Fix.** The built-in source records each `Restore` with its times. `TimeBreak` lists those and the clock's falls, and a bound of `_position` excuses only the breaks that it lies past.
Iceberg gets a failing file for each restore. It gets one for each fall too, at position -1, so that no reader by position meets it.

**Tests.** `FeedClockTest`, `ServedTablesTest.aReaderIsStoppedByARestoreThatTheSourceKnowsOf` and `norByTimeAcrossAStepBackOfTheClock`, and `RestoreIT.theBuiltInSourceSkipsPositionsAfterARestoreAndOnlyThen`.

**Cost.** Through Iceberg, readers from before such a restore are stopped too. So are unfiltered reads after a fall, until the entries before it expire.

**What cannot be fixed.**

- PostgreSQL that goes back together with the bucket and the folders has the same bytes as after a restart, and only the client has seen more. By SQL, a position in the skip proves that. A time in between does not, since `now() - interval '1 hour'` lies there after any restart.
  Through Iceberg, each file that a position in the skip selects is also selected by all earlier ones. Stopping those readers [broke plain restarts](iceberg-feeds-failed-after-a-restart.md). `ServedTablesTest.aReaderFromASkippedPositionIsStopped` stays a `@KnownBug`.
- A file that `_position > p AND _commit_time > t` selects is also selected by `_position > p`, whose reader has missed nothing.
