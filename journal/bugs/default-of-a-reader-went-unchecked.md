# A new reader's default position passed a feed's gap in silence

**Found by** reading (a model), and then seen on a real cluster.

**How it showed.** `LEFT JOIN readers r ON name = 'new' WHERE _position > coalesce(r.last, 0)` got no `72000` while that reader had no row.

**Cause.** The bound's least value was taken over the rows of `readers`, without the nulls that an outer join or a correlated subquery gives in their place.

**Fix.** `LowerBounds` repeats the outer join, and also computes the value for subqueries that find nothing.

**Cost.** If an entry's own columns pick the reader, the default always counts, since a missing entry may have had no reader.

**Test.** `FeedHistoryIT.aBoundFromASubqueryOrAJoinCountsLikeAConstant`.
