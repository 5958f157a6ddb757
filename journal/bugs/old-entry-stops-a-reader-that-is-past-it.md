# An old entry stops a reader who is past it

[A join is no longer a bound](feed-bounds-are-plain.md), which ends this. **Found by** an independent tester (a model), on feeds. 0.5.0 has it too.

**How it shows.** After `ADD PRIMARY KEY` on a table that had a delete, or a change of type that rounds, `JOIN readers r ON _position > r.last` gets `22000` for an entry before `last`, until that expires. So does `EXISTS`. A constant or a scalar subquery answers.

**Cause.** `FeedChecks.requireExact` judges the entries that pass the scan's filter, and a join's bound is not in that.

**No fix was tried.** It would give the scan the bound's least value. `LowerBounds` computes that only to refuse reads, and a value that was too high would then drop entries in silence.

**Test.** `FeedHistoryIT.anEntryThatCannotBeShownDoesNotStopAReaderWhoseJoinIsPastIt`, marked as a known bug.
