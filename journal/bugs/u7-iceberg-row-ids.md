# U7: Iceberg's row ids did not follow rows

**Found by** the search of 0.3.0, by models that read and ran it.

**How it showed.** Spark's `_row_id` started at zero at each position, so one id meant different rows. `_last_updated_sequence_number` was always 1, so a job that looked for changes by it would find none.

**Cause.** Iceberg's writers assign ids to each new snapshot, and each position is derived as a new table.

**Fix.** `RowLineage` takes the ids out of the manifest list. That is the form which it has after an upgrade from format 2, and readers show null for both columns. The snapshot says that it assigns none.

**Test.** `IcebergIT.anEngineSeesEveryTableAtOnePosition` has Spark read both columns of a table and a feed, and failed before. `ServedTablesTest.rowsHaveNoIdsSinceNoneWouldFollowThem` replaces the known bug's test, which asked that ids are never used again.

**A first fix that fell short** also left out the snapshot's `first-row-id` and `added-rows`, which format 3 requires. Spark 4.1 and PyIceberg 0.11 read it all the same. Both are now zero.

**Not taken.** Ids that follow a row need a stored column in every file. Ids made from a file's id would never be used again, but each compaction would look like deletes and inserts.

**Failed try.** PyIceberg could not read a manifest list that named no codec.

Generated columns that PostgreSQL does not log are absent from Iceberg and from feeds, since only the SQL engine can compute them. The manual says so.

**Tried to break it.** This was done by reading, and no engine was run. By [its pull request 745](https://github.com/duckdb/duckdb-iceberg/pull/745), DuckDB's reader falls back on the file's sequence number, so it may still show 1 for `_last_updated_sequence_number`.
The new test is as strict as the old one for what is now promised: no id can be used twice if there is none, and it checks the manifest list as well as the snapshot.
