# After a restore, a copy of an excluded column was published under a lost table's oid and name

**Found by** a tester (a model) who read [the fix for reused oids](restore-reuses-an-oid.md).

**How it showed.** A restore to before `source.exclude_columns=users.password` lost the table `export (id, note)`. Before capture resumed, `CREATE TABLE export AS TABLE users` got the same oid, and the mirror served `export.password`.

**Cause.** The mirror's record vouched for a table's columns up to a number, whatever their names.

**Fix.** The record also lists each table's columns that are named like an excluded one. After such a restore it vouches only for those. A lost table that had the same oid, the same name and a harmless column of that very name still cannot be told from the new one.

**Test.** `copy_again` in `HistoryTest.aCopyOfAnExcludedColumnIsWithheldThoughItGetsTheOidOfALostTable`.

**Cost.** While columns are excluded, each refresh of the record reads the names of all tables' columns. A record that lacks the list vouches for no such column after a restore or an uninstall. `source.allow_columns` lets it through.
