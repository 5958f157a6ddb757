# A large transaction filled capture's memory

**Found by** an independent tester (a model), on disks and memory.

**How it showed.** With `source.row_cache=200MB`, a transaction of 1.5 GB on an updated table with large values took capture from 404 MB to 1,992 MB, at a heap of 400 MB.

**Cause.** `RecentValues` opened a store for each quarter of the cache, and may close none until its writes are published. Each has its own write buffer of 64 MB, so small ones stayed in memory whole.

**Fix.** At most five are open. While the oldest cannot go, the newest grows, and its buffers are written to disk as they fill. It then counts for as many quarters as it fills, so it goes once it is published. Stores still go oldest first, and only when published, so a missing row is still as the mirror has it.

**Test.** `RecentValuesTest.aLargeTransactionOpensFewStoresAndLeavesTheDiskOncePublished`. The case that showed it now peaks at 760 MB.

**Cost.** After a transaction that is larger than the cache, the cache is empty, where it used to keep that transaction's last rows. The filters and indexes of the store's files still take a few bytes of memory a row.
