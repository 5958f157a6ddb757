# After a restore, a copy of an excluded column was published

**Found by** a tester (a model) who restored a cold backup from before `source.exclude_columns` was set. The model that fixed it found the second way by reading.

**How it showed.** `CREATE TABLE copy AS SELECT * FROM users` served the password if the copy got the oid of a table that the restore had lost. It also did if the copy was made before capture resumed, and the backup had another pattern.

**Cause.** The mirror's record named the tables that are older than a pattern by their oids, which a restored database hands out again. And a table's note called each column old that the database had seen without the pattern.

**Fix.** A pattern gets a random stamp when the database first has it. If the mirror's record has another, the database has lacked the pattern. A column then counts as older only if the record has it under its table's oid and name.

**Test.** `HistoryTest.aCopyOfAnExcludedColumnIsWithheldThoughItGetsTheOidOfALostTable`.

**Cost.** After such a restore, or an uninstall, a column that is only named like an excluded one is withheld if its table was not mirrored, or has another name or oid than capture last saw. `source.allow_columns` lets it through.

**Failed tries.** Distrusting the list of older tables alone left the second way open.
