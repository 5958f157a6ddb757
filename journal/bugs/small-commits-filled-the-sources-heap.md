# Small commits filled the source's heap

**Found by** an independent tester (a model), on three-node faults of the built-in source.

**How it showed.** Single-row commits ended source nodes with `OutOfMemoryError`, with no fault at all.

**Cause.** Ratis keeps about 230 bytes of heap for each entry of its log, and the log was bounded only in bytes. Two intervals of 256 MB hold over four million such entries, or 1 GB of heap.

**Fix.** The log may have one entry for each 512 bytes of heap. Everything that keeps log respects that:

- A snapshot is due after an eighth of that many entries, and `Retention` remembers a point every 4,096.
- A segment of the log has at most a 128th of the heap. The first try left it at 16 MB, and three nodes with 128 MB still ran out, since only whole segments are purged.
- A log of that length keeps no spare before its last snapshot. A tester (a model) showed that a long transaction, tried again after its rollback, otherwise doubled it and ended the node. Only that tester's script covers this.
- A leader holds no more for a follower that is catching up.
- If capture or an open transaction holds that many, commits are slowed and refused, or the transaction is rolled back, as at `source.max_backlog`.

**Test.** `SnapshotsTest` and `ThrottleTest.theNumberOfEntriesIsBoundedLikeTheirBytes`. The end of a leader's hold and the size of segments have no test.

Three nodes with 128 MB each then took 651,000 small commits, with 8 MB of log at most.

**Cost.** Small heaps take snapshots more often. With 1 GB of heap, an outage of the store stops writes after two million entries, where the heap would have lasted for about four.

**What stays.** The leader goes by its own heap, so give all nodes the same.
