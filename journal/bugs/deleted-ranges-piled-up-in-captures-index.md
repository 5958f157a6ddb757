# Capture's index of rows grew slow after days of uptime

**Found by** an independent tester (a model), on disks. It drove `JournaledMap` on a fast clock, since no cluster can be aged in a test's time.

**How it showed.** At one batch a second, a lookup on the stream's thread took 1 s after 24 hours, and 11 s and 3.4 GB after 72. 0.5.0 has the same fault.

**Cause.** Every 10 s, the journal was trimmed by deleting a range from its very start. Those ranges nest, and stayed in one write buffer for days. RocksDB splits N nested ranges into N²/2 entries, anew at the first read after each.

**Fix.** Each range starts where the last ended, and an empty or backward one is not written. A run's first range starts at zero, to take what earlier runs left. The tester's program now shows at most 0.02 s up to 96 hours.

**Elsewhere.** Each `TRUNCATE` of an indexed table deletes the same range again. That cost is linear: 118 ms for the next lookup after 100,000. So capture's stores now flush a write buffer once it has 1,000 ranges.
`GivenKeys` and the built-in source's `RowStore.drop` delete the range of one attempt or storage id, which overlaps no other. The built-in source is unchanged.

**Costs.** An idle index writes a small file about every three hours.

**Tests.** `JournaledMapTest.aRunTrimsEachPartOfTheJournalOnce` and `deletedRangesDoNotPileUpInTheWriteBuffer`.
