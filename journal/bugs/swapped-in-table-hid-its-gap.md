# A new table that took a used name during its first copy hid its gap

**Found by** reading (a model), and then shown by its test.

**How it showed.** `CREATE TABLE next AS …`, then `DROP TABLE t; ALTER TABLE next RENAME TO t`, and a row came and went in `t` before the copy had ended. A reader of `t`'s feed who was still at 0 got no `72000`. Readers by time and through Iceberg pass the same kind of gap.

**Cause.** The table still counted as never open, so its gap lay before the feed. But the name already had readers.

**Fix.** It stops counting so when it takes the name. What it lost under its own name still stops no such reader.

**Test.** `FeedTest.aReaderIsToldOfWhatANewTableLosesOnceItHasTakenTheReadersName`.
