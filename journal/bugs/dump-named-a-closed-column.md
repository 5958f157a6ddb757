# A dump's view named a column that the dump lacked

**Found by** an independent tester (a model), on [an earlier fix](catalog-named-closed-columns.md).

**How it showed.** A role had some columns of a table, and a view over another of them. Its dump succeeded, but did not restore.

**Cause.** Views were left out only for columns that the mirror lacks.

**Fix.** A closed column counts too. A view that may group by a key is also left out if one of its own columns is closed, since `pg_dump` writes a placeholder from them.

**Test.** `SourceRolesIT.aDumpWithoutClosedColumnsRestores`.

**Still open.** An open generated column that is dumped as its expression can name a closed column as well. No fix was tried. The dump could hold its values instead.
