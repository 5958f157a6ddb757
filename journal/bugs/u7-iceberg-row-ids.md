# U7: Iceberg's row ids do not follow rows (open)

**Found by** the search of 0.3.0, by models that read and ran it.

**Shown** by `ServedTablesTest.aRowIdIsNeverGivenToAnotherRow`, a known bug: each version's table starts its row ids at zero, so one id means different rows at two positions. Rows and values are right.

**Why it is open.** Format 3 wants an id to outlast compaction. That needs a stored column in every target file, which the mirror does not have. `docs/iceberg.md` says to follow rows by their key.

Generated columns that PostgreSQL does not log are absent from Iceberg and from feeds, since only the SQL engine can compute them. That page now says so too.
