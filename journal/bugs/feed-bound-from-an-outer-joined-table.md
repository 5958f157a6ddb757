# A bound from an outer-joined table passed a feed's gap in silence

**Found by** an independent tester (a model), on [the change to such reads](feed-read-by-complement-or-time.md).

**How it showed.** `LEFT JOIN readers r ON _position <= r.last WHERE r.name IS NULL` got no `72000` for a reader that was behind a gap.

**Cause.** The query for the bound's least value took every condition above `readers` as a filter of it, also the `IS NULL`. No row passed, so nothing was checked. The `ON` of an unrelated outer join, which drops no row, counted too.

**Fix.** Conditions above an outer join that tests the feed rule out a row only if they also rule out the nulls that stand in for it. An `ON` counts only if it drops the row, or decides which entries meet it (`LowerBounds.filtersOf`).

**Test.** `FeedHistoryIT.aBoundFromASubqueryOrAJoinCountsLikeAConstant`.
