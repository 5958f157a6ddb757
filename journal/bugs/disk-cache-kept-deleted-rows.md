# A query node's disk cache kept deleted rows without end

**Found by** reading (a model), against `tables.purge_within`.

**How it showed.** Blocks of files that had left the bucket stayed until their room was needed.

**Cause.** The cache had no limit of age.

**Fix.** `CacheExpiry` deletes each block after an eighth to a quarter of `tables.purge_within`.

**Test.** `CachedBytesTest.blocksLeaveTheDiskWellWithinThePurgeTimeAndAreFetchedAgain`.

**Cost.** By default, a block in use is fetched again every four to eight days.

[Capture's disk](captures-disk-kept-deleted-rows.md) had the same fault.
