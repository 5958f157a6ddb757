# Iceberg's readers got damaged values

**Found by** an independent tester (a model), who flipped one bit of a stored file.

**How it showed.** SQL failed, but PyIceberg gave a wrong sum.

**Cause.** The query node passed ranges on untested, and neither PyArrow nor parquet-java tests a page's checksum by default.

**Fix.** `CheckedRanges` tests every chunk that a range touches.

**Test.** `ServedFilesTest.aDamagedValueIsNotServed`.

**Cost.** One read of each file's index, and up to two more reads for a range that cuts chunks. It was not timed.

**Footers.** Parquet gives them no checksum, so `FooterChecksum` puts one in the writer's name, for seven more bytes a file. `ServedFilesTest.norIsADamagedFooter` shows it. Building the footer again from the index would not do, since the index lacks scales and names.

**Left.** Earlier files' footers have none, and signed requests do not pass through the query node.
