# A table's first copy folds changes, and some readers are not told

**Found by** an independent tester (a model), on feeds. **It is open.**

**How it shows.** A row is inserted and deleted before its table's first copy has ended. A reader with an earlier position gets `72000`. One who starts at 0, goes by time or reads through Iceberg gets the copy's rows, and no error.

**Test.** `FeedTest.aReaderFromZeroGetsARowThatCameAndWentBeforeTheFirstCopyOrAnError` is marked as expected to fail.
