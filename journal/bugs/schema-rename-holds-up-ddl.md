# An open rename of a schema holds up DDL on its tables

**Found by** a tester (a model) who read how descriptions are ordered. It is not fixed.

**How it shows.** While `ALTER SCHEMA … RENAME` is open, `ATTACH PARTITION` of a table in that schema waits. Without a mirror it does not.

**Cause.** The rename describes each table under its new name, and a description holds `ACCESS SHARE` until its commit. That lock also makes a new column or name wait until it can be held against the exclusions under the schema's new name.

**Tried.** Describing the tables only at the commit ended the wait. But a transaction that swaps two schemas and then writes had its table copied again, and by reading, rows written after a rename into an exclusion would be passed on. It was taken back.

**Test.** `OverlappingDdlTest.anOpenRenameOfASchemaDoesNotHoldUpDdlOnItsTables`, a known bug.
