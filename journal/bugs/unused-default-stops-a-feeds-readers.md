# A default that no reader takes stops a feed's readers

**Open. Found by** an independent tester (a model), on the fix that made a reader's default position count as a bound.

**How it shows.** Once an entry has expired, `_position > coalesce((SELECT last FROM readers r WHERE r.name = s.name), 0)` gets `72000` for good, though every reader has its row. 0.5.0 answers it.

**Cause.** `LowerBounds.unmatched` takes the default of every correlated subquery, whatever it is correlated with. `withNullsOfJoin` takes it if the feed merely stands left of the outer join.

**Why the fix stays.** Without it, a reader that does take the default misses entries and is not told. No narrower rule was tried. It would compute the bound over the rows that the subquery is correlated with, unless those are the feed's.

**Test.** `FeedHistoryIT.aDefaultThatNoReaderTakesStopsNobody`, marked as a known bug.
