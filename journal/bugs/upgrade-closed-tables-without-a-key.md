# The upgrade from 0.5.0 closed large tables without a key

**Found by** an independent tester (a model), on upgrades.

**How it showed.** After capture was upgraded, the first updates of such a table had it answer `55000` until all its rows were indexed again.

**Cause.** The index of 0.5.0 [may hold rows that were never committed](uncommitted-rows-left-traces.md), and so it was discarded.

**Fix.** It is kept. An uncommitted row has an id that the mirror lacks, so the first start reads the table's ids alone and stores a bit for each (`InheritedIds`). An older entry counts only if its bit is set. A missing entry has the table copied, as always.
Deleting the false entries at once would take a pass over the whole index on capture's thread.

**Test.** `RowSearchTest.anIndexOfAnEarlierVersionIsKeptWithoutItsUncommittedRows`. It replaces the test that such a map starts empty.

**Cost.** One more local lookup for each delete of an older row. A table whose ids take longer to read than the stream waits is still held for that time. Neither was measured.
