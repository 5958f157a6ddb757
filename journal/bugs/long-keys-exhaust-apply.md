# A long text key ran apply out of heap

**Found by** a tester (a model).

**How it showed.** A million rows with URLs of 500 bytes as their primary key ended an apply node of 1 GB, and again at each start.

**Cause.** A merge was sized by one copy of each input's row group, but held five or more of its keys. Lookups and key runs counted groups and pages where bytes mattered.

**Fix.** Keys of over 64 bytes are merged a piece of a block at a time, and what that holds is counted. Large groups of keys are decoded in turn, and weigh in the cache what the collector gives them. A key run's pages, inputs and read-ahead are bounded in bytes. A query node's sweep no longer holds a backlog's long keys outside its cache.

**Test.** `MemoryIT.applyMergesABacklogOfLongKeys`, `LongPrimaryKeysTest`, `KeysTest.mergesLongKeysInPieces…` and `TableViewTest`, which each failed without the fix.

**Cost.** A file does not say how much of it is key. So with any text key, lookups and key runs take a whole row group as its bound, and fetch fewer at once.

**Tried to break it.** A mirror that was stuck caught up. With 900 MB of updated keys pending, a query node of 1 GB lived, but scans of `live` took a minute or more until apply had caught up.

**The query node's part.** The same tester ended a query node of 1 GB with a large scan of `live` beside 1.5M pending updates of 500-byte keys. The change to the sweep is for that. A second fix, which bounded short keys too, was built beside it and set aside: the two conflicted, it slowed a backlog of 29M rows from 15 to 25 s, and its tests pass with this one.
