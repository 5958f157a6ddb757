# A dump's view named a column that the dump lacked

**Found by** an independent tester (a model), on [an earlier fix](catalog-named-closed-columns.md).

**How it showed.** A role had some columns of a table, and a view over another of them. Its dump succeeded, but did not restore.

**Cause.** Views were left out only for columns that the mirror lacks.

**Fix.** A closed column counts too. A view that may group by a key is also left out if one of its own columns is closed, since `pg_dump` writes a placeholder from them.

**Test.** `SourceRolesIT.aDumpWithoutClosedColumnsRestores`.

**Generated columns.** An open virtual one was dumped as its expression, which named a closed column. It now passes for a plain column, and the dump holds its values. Any view whose text is not shown is left out, which replaces the rule on placeholders. The same test failed for this.
