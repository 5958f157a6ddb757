# One lost file of a feed stopped the merging of all feeds

**Found by** an independent tester (a model), on lost files.

**How it showed.** Every feed gained a file at each round, for up to a quarter of `changes.retention`.

**Cause.** All feeds were merged in one call, which failed as a whole.

**Fix.** After such a failure `FeedCompactor` merges each by itself, and passes over those that it cannot read.

**Test.** `LostFilesTest.aFileThatOnlyOneFeedNeedsHoldsUpNoOtherFeed`.
