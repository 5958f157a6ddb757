# A new table's feed can refuse a reader who starts at 0

**Open. Found by** an independent tester (a model), on the fix that marks changes folded into a copy.

**How it shows.** One transaction creates a table, inserts, adds a primary key and updates. `_position > 0` then gets `72000`, though nobody could read the table before its copy. 0.5.0 answers.

**Cause.** `FoldedChanges.join` counts a table that began empty as having been open, even if the same commit closes it.

**Why the fix stays.** Without it, readers miss entries and are not told. No narrower rule was tried.

**Test.** `FeedHistoryIT.theFeedOfATableThatGotItsKeyInItsFirstTransactionStartsAtZero`, marked as a known bug.
