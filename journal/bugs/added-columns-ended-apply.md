# Added columns ended apply at every start

**Found by** a tester (a model) of the core.

**How it showed.** While apply was down, a table of two columns got 960,000 rows and then 150 more columns. With a heap of 512 MB apply ran out of memory at four starts of four.

**Cause.** A merge was sized by the columns that its files have, and read under the newest schema, which makes a vector for each column that a file lacks. Each start planned the same round.

**Fix.** `DataFile.lackingBytes` counts those vectors, so a narrow file weighs what it would with all columns. That sizes rounds and their passes, merges of pending spans and of feeds, compactions, and the catalog's rewrites,
and decides which merges run alone. One row group of 1,500 columns is a burden by itself, so lacking columns that read alike share a vector, and a writer keeps no room for numbers that are null.

**Test.** `AddedColumnsTest`, `CrowdsTest.aRewriteBorrowsForTheColumnsThatItsFileLacks` and `ParquetRoundTripTest.lackingColumnsShareAVectorOnlyIfTheyReadAlike`, which failed without the fix.
The first case now passes on a cluster, also with 1,500 columns.

**Cost.** Such files merge fewer at a time, as wide ones always did. An Iceberg client can get `FileIsTooLarge` for a file that must be rewritten and lacks hundreds of columns.

**A new tester (a model) tried the fix.** The first cases pass. So do, at 512 MB, 1,000 and 1,500 columns with unlike defaults (nothing to share) and 150 text defaults of 200 bytes. Two runs with PostgreSQL (3,582 and 103,985 rows; about 160 added columns of 20 types, like and unlike defaults, -0, NaN, widenings; apply killed and paused) found no difference in live, applied, the feed, PyIceberg or verify. `FileIsTooLarge` was not provoked. The existing test in CrowdsTest only gained an argument, and is as strict.
