# A lagging subscription dated commits in the past

**Found by** an independent tester (a model), on feeds.

**How it showed.** A subscription of the source lagged by 3 s. A feed's reader by `_commit_time` missed its next row, and `as_of` a time within the lag got `55000` for every table.

**Cause.** For a commit with a replication origin, PostgreSQL sends the origin's time. `CommitClock` took that for a clock that was put right, and followed it.

**Fix.** Such a commit is dated after all that came before it.

**Test.** `FeedTest.aReplicatedCommitIsDatedAfterThoseBeforeIt`.

**What stays.** PostgreSQL does not send the time at which the source itself committed, so the date can still be earlier than that. While capture runs, its commit each second bounds the error.

No exact fix is known. `pg_xact_commit_timestamp` gives the origin's time too, and a subscription's worker fires no statement trigger that could note the time. Dating it by the next local commit only turns too early into too late. Refusing the times in between would refuse nearly all times beside a busy subscription.

[It is now dated when capture reads it](commit-times-only-rise.md).
