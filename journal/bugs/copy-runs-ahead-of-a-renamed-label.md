# A copy brought a label before the commit that renamed it

**Found by** a tester (a model) who looked for the cause of "a deleted row was not in its copy", which a long run with many renamed labels had logged once.

**How it showed.** A table's copy ended with rows that had the new label, and it was readable so at positions before the rename.

**Cause.** A piece was given out once the stream had reached its snapshot. But PostgreSQL prints labels, fields and the names in a `regclass` as they are at the time of reading. In a table without a key, a delete from before the rename would then not find its row, which gives that message. The run's logs are gone, so that it was this is only inferred.

**Fix.** A piece of a table with such a column waits until the stream has reached the end of its reading. The rename then comes first, and starts the copy over.

**Test.** `CopyTest.aLabelThatIsRenamedDuringACopyDoesNotArriveBeforeItsCommit` failed before, on 15 and 18.

**Cost.** Two more statements for each such piece.
