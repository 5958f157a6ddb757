# A refused bound showed a value that a function hides

**Found by** an independent tester (a model), on feeds.

**How it showed.** On a feed that lacks entries, `_position > state_of(region)::bigint` got `0A000`. Its detail quoted a row that the `SECURITY DEFINER` function never returns.

**Cause.** `LowerBounds.outcomes` looks into the function's body, drops the conditions on its argument, and computes the caller's expression for every row. `FeedBounds` passed that query's error text on.

**Fix.** The text is dropped. Which error came still told of the hidden rows, so no bound is now computed from rows beneath a correlated `Barrier`.

**Cost.** Once entries are missing, a bound that passes an entry's column to such a function gets `0A000`, even for a reader who is up to date.

**Tests.** `FeedBoundsTest.aRefusalShowsNoValueOfARowThatTheQueryPassesOver` and `FeedHistoryIT.aBoundTellsNothingOfTheRowsThatAFunctionHides`.
