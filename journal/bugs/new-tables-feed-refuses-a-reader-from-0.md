# A new table's feed refused a reader who starts at 0

**Found by** an independent tester (a model), on the fix that marks changes folded into a copy.

**How it showed.** One transaction created a table, inserted, added a primary key and updated. `_position > 0` then got `72000`, though nobody could read the table before its copy. 0.5.0 answers.

**Cause.** `FoldedChanges.join` counted a table that began empty as having been open, even if the same commit closed it.

**Fix.** What a copy folds of the creating commit counts as older than the feed. A reader with an earlier position is still told, and so is any reader if a later commit loses a change, or the table has taken another name.

**Tests.** `FeedHistoryIT.theFeedOfATableThatGotItsKeyInItsFirstTransactionStartsAtZero`, and `FeedTest.onlyTheCommitThatCreatesATableComesBeforeItsFeed` for the limit.

**A second form,** which a new tester (a model) showed: an update in the next commit, before the copy had ended, still gave `72000`. `FoldedChanges.endTransaction` forgot that the table was new. A table that its first commit leaves to a copy now counts as never open, like one from `CREATE TABLE AS`. The cost is that it shares [their open bug](first-copy-folds-changes-in-silence.md). The test is `FeedTest.aTableThatItsFirstCommitClosesCanBeReadFromZeroWhateverItsCopyFolds`.
