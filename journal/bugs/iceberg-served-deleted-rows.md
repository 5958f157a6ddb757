# A grant of a table opened its deleted rows through Iceberg

**Found by** an independent tester (a model), on grants.

**How it showed.** A user without the feed's grant fetched a Parquet file, and read a row that was deleted before its grant.

**Cause.** Files keep deleted rows until they are compacted, and the reader applies the deletion vectors.

**Fix.** A table's files need the grant of its feed too, at the load, in listings and at each request for a file (`Readers.opensFiles`).

**Test.** `GrantsIT.filesHoldDeletedRowsAndSoNeedTheGrantOfTheFeed`.

**Not chosen.** Writing files again without those rows. A load must name each file's length, so it would read nearly all of a table under updates, at each position.

**Cost.** Iceberg's users need one more grant.
