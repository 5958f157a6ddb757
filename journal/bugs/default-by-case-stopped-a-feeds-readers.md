# A default written with `CASE` stopped a feed's readers

**Found by** an independent tester (a model), as a regression of [computing bounds as they stand](feed-bounds-were-estimated.md).

**How it showed.** Once entries had expired, `_position > CASE WHEN last IS NULL THEN safe ELSE last END` got `0A000` if the entry's own columns picked the reader's row. `coalesce` was answered.

**Cause.** `LowerBounds.outcomes` took two uses of one search for two searches, whose outcomes it cannot combine.

**Fix.** Uses of one value, or of the columns of one row, are found or missing together. Two different aggregates, and a subquery that is written twice, are still refused.

**Tests.** `FeedBoundsTest`: the generator, and `aMissingRowStopsNobodyUnlessItAsksForExpiredEntries`.
