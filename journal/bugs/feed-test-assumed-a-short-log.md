# A feed's test assumed that the log grows by under 900 kB

**Found by** CI, which failed once on a commit that had passed before.

**How it showed.** `FeedHistoryIT.aBoundFromASubqueryOrAJoinCountsLikeAConstant` got no row for `_position IN (SELECT last + n …)`, with `n` from 1 to 900,000.

**Cause.** The test was wrong. Positions are addresses in the log, and autovacuum can write more than that between two of its statements. With a `CHECKPOINT` and a `VACUUM ANALYZE` put there, the distance was 2,540,024 and the test failed in just that way.

**Fix.** The test measures the distance, here and in a second form that assumed 9 MB. It expects the same rows and errors, and passes with the vacuum put in.
