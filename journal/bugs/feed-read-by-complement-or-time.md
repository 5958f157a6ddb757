# Two ways to follow a feed passed its gaps in silence

**Found by** an independent tester (a model), on feeds.

**How it showed.** A reader that left out what it had seen, by `EXCEPT … WHERE _position <= n` or an outer join, got no error for missing entries. A reader by `_commit_time` missed the entries after a step back of the clock.

**Cause.** An upper bound in `WHERE` never counted. Falls of the clock were recorded only for `as_of`.

**Fix.** Where a query also reads rows of the feed that need not pass a condition, its negation counts too (`LowerBounds.searchComplements`). A read by time alone that begins within a fall gets `72000`, and falls widen the times of gaps.

**Tests.** `FeedHistoryIT.onceEntriesAreMissingAConditionIsUnderstoodOrRefused` and `FeedClockTest`.

**A first try** also counted a commit that only lay before a heartbeat's time. The simulation then had sound reads refused, on seed 12 and nine others. A fall now records the last commit's time too.

**Later** [readers by time were told in more cases](readers-by-time-passed-a-restore.md).
