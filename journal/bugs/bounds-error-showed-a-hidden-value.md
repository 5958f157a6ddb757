# A refused bound showed a value that a function hides

**Found by** an independent tester (a model), on feeds. **It is partly open.**

**How it showed.** On a feed that lacks entries, `_position > state_of(region)::bigint` got `0A000`. Its detail quoted a row that the `SECURITY DEFINER` function never returns.

**Cause.** `LowerBounds.outcomes` looks into the function's body, drops the conditions on its argument, and computes the caller's expression for every row. `FeedBounds` passed that query's error text on.

**Fix.** The text is dropped.

**Still open,** without a test. Whether the query fails still depends on the hidden rows, so a reader can probe them. The likely fix is that `outcomes` gives none for a correlated `Barrier`. It was not built: it would refuse up-to-date readers who call such a function, and there was no time to show that it spares those under policies.

**Test.** `FeedBoundsTest.aRefusalShowsNoValueOfARowThatTheQueryPassesOver`.
