# Iceberg's readers got damaged values

**Found by** an independent tester (a model), who flipped one bit of a stored file.

**How it showed.** SQL failed, but PyIceberg gave a wrong sum.

**Cause.** The query node passed ranges on untested, and neither PyArrow nor parquet-java tests a page's checksum by default.

**Fix.** `CheckedRanges` tests every chunk that a range touches.

**Test.** `ServedFilesTest.aDamagedValueIsNotServed`.

**Cost.** One read of each file's index, and up to two more reads for a range that cuts chunks. It was not timed.

**Footers.** Parquet gives them no checksum, so `FooterChecksum` puts one in the writer's name, for seven more bytes a file. `ServedFilesTest.norIsADamagedFooter` shows it. Building the footer again from the index would not do, since the index lacks scales and names.

**Earlier files' footers** have none. `UnsealedFooter` compares their places, counts and bounds with the index, and each type with its other form in the footer. `FooterChecksumTest` flips every bit of one. The first try missed a flip that made the parser pass over a field, so the footer must also be written back to the same bytes. `StoredReleaseIT` reads each release's files through Iceberg.

**Signed requests are a requirement on the store.** Their bytes never reach a node, so only the store can see damage. Testing a file once before it is signed would send it through the node, which signing is there to avoid, and would say nothing of the next read.
