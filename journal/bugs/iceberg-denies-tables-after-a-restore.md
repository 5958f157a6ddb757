# Iceberg said "no such table" during the new copy after a restore

**Found by** a tester (a model) who restored a bucket that lacked both its checkpoint and capture's catalog.

**How it showed.** Until the new copy was published, the catalog answered `NoSuchTableException` and listed no tables, where SQL gave `55000`.

**Cause.** Such a mirror begins again with no tables and no description of the database. The catalog waited for the description only for users with a grant of all tables.

**Fix.** While the mirror has neither, every user gets `SourceIsNotDescribed`, which says to try again.

**Test.** `ServedTablesTest.noTableIsCalledAbsentWhileARestoredMirrorKnowsNone`. The fix has no cost.

**Tried to break it.** PyIceberg read 2.6M rows, and an absent table was still denied. No restore was tried.
