# Any user could end a query node by filling its heap

**Found by** an independent tester (a model), on memory. The cases of settings, portals and scans came from reading, and from a run of twenty kinds of large request on a heap of 512 MB.

**How it showed.** The node ended with `OutOfMemoryError` after four binary reads of a 12 MB array, 46 cursors of the companion on values of 10 MB, 200 uncommitted comments of 3 MB, or 24 queries at once of two values of 10 MB.

**Cause.** The shares of the heap added up to about 110% before large messages, which could take two thirds more. Rows on their way out, settings, cursors, portals, pending views, and the first 256 kB of each session were not counted at all. A scan's copy was counted after it was made, and the row group that it held not at all.

**Fix.** `HeapShare` is the one table. All that clients grow is part of `MemoryAccount.CLIENTS`, and the memory cache shrinks before that passes its own share. The output buffer asks before it grows, and is small again once its client is idle.
A binary array is written an element at a time. What outlives a statement is charged through `Client.keep`. The heap limits the number of connections. A scan charges large columns to its query's turn, and without room the query moves on to the heavy lane.

**Failed try.** Dropping the companion's largest cell was not enough: the JDK's stream over a channel keeps the last array that it was given.

**Cost.** One statement on a query node may need a third of the heap, where it had 55%. Results with binary arrays are encoded on one thread, as is any result when 24 MB cannot be spared. Several small caches are smaller on heaps under about 8 GB. None of this was timed.

**Left,** all found by reading, and neither reproduced nor tried: a logged row that a lowered `apply.heap` cannot carry, and the open results that end with a worker whose query would not stop.
The descriptions of uncompacted batches borrow from the cache beside the clients, so both at their limits pass the heap by a twentieth.

**Tests.** `ClientsHeapTest`, `SessionLimitsTest`, `PgServerTest.aLargeRowIsCountedUntilItHasLeft` and `QueryHeapIT`.
