# Capture ignored real DDL for want of a receipt

**Found by** two testers (models) who read the fix of [A2](a2-reader-forges-notices.md).

**How it showed.** A column was rewritten, and the mirror went on serving its old values. It took one of these first:

- Version 0.3.0 installed its functions again, as its `postgres install` does. They write no receipts.
- PostgreSQL crashed with the DDL unread, and a `pg_dump --data-only` from before it was loaded before capture was back.

**Cause.** One row of `receipts` says from which transaction on none is missing. It outlasted the function that writes them, and a dump brought it back after they were lost.

**Fix.** `receipts_start` believes that row only if its own transaction wrote it, and only while `emit` writes receipts. An installation over an `emit` that writes none empties the table.

**Tests.** `UpgradeTest.ddlCountsWhileTheThirdReleaseHasItsFunctionsBack` and `ForgeryAcrossACrashTest.ddlCountsThoughOlderReceiptsAreRestoredAfterIt`. Both failed before, with the old values.

**Cost.** While 0.3.0's functions are installed, a forged notice counts, as it does in 0.3.0. No release had the bug.

**Tried to break it.** A column was rewritten after 0.3.0's `postgres install`, and after a crash with old receipts restored, on 15 and 18. The mirror had the new values. `VACUUM (FULL, FREEZE)` of `receipts` kept its start.
