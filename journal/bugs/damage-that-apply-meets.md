# Damage that apply meets stops all tables

**Found by** an independent tester (a model), who tried to break the naming of damaged files.

**How it showed.** With one damaged byte in a key column and an apply node that had lost its disk, `applied` stood still. `status` named neither file nor table.

**Cause.** Only query nodes report a damaged file under `suspects/`.

**Fix.** A failed checksum carries its object's key, and whoever meets one reports it through `SuspectObjects`: apply's duties and jobs, queries, and the Iceberg catalog. Apply then examines all that lies in the object, now also lists of deleted rows, pages of feeds and footers.

**Tests.** `LostFilesTest.damageThatApplyMeetsFirstIsNamedAndItsTableMarked`, `soIsAListOfDeletedRows` and `soIsADamagedFooter`, `FeedHandoverTest.aDamagedPageThatAReaderReportsIsNamed`, and `ServedFilesTest.damageThatADownloadMeetsIsReported`.

**What stays.** `applied` waits for all tables until the damaged one has been replaced. The source no longer has a feed's old entries, so a damaged page or file of a feed is only named, and needs a backup.
