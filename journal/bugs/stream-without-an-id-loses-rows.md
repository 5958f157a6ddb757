# A streamed transaction without an id took copied rows with it

**Found by** the project's own tests.

**How it showed.** In `SeededMigrationsTest`, about one run in fifteen of seed 116 on PostgreSQL 15: a table lacked rows, or stayed unreadable for good with no problem reported.

**Cause.** PostgreSQL began to stream a transaction with the id zero. That seed has a `TRUNCATE` of a partitioned table without partitions, which presumably is logged before an id is assigned. Capture used zero for all that awaits the next commit. When the stream was opened again, aborting the one dropped the other: copied rows, and the mark that a copy had ended.

**Fix.** Streamed transactions are numbered from one.

**Test.** `MirrorWriterTest`, which fails without the fix. Whether PostgreSQL picks that transaction for streaming cannot be steered.

**Tried to break it.** Only by [the seeded migrations](seeded-migrations.md) on fresh seeds, which found nothing.
