# A8: columns and labels of tables without a grant

**Found by** the search of 0.3.0, by models that read and ran it.

**How it showed.** Describing `SELECT * FROM patients` listed its columns, and an unused `WITH` query opened the labels of its enums.

**Cause.** Grants were checked when a statement ran, and only for the scans that were left in its plan. There were two more ways in: errors, such as that a column or label does not exist,
and a granted view, through which a query could name the types of all columns of the tables under it.

**Fix.** Every table, feed and view that a statement names is checked when it is prepared, and at each run. Translations are shared among users, so one that fails is made again for that user alone,
with a catalog that asks for the grant before it tells anything. Types that only a view reads are known only inside views.

**Test.** `SourceDescriptionIT.nothingIsToldOfARelationWithoutAGrant` and `aViewOpensOnlyTheTypesOfItsOwnColumns`.

**Cost.** A statement of a user other than the owner that fails in translation is translated once more. That a table exists still shows, as in PostgreSQL.

**Runs.** 22 of the 25 cases of `SourceDescriptionIT` failed before this and the catalog were mended. The outside check `ungranted-table-described` holds.

**Tried to break it.** Thirty statements as a user of one table and three views: `EXPLAIN`, `COPY`, cursors, column aliases, natural joins, unused `WITH` queries, a view over an invoker's view, casts to hidden enums, and the catalogs. None named a column, label or comment of an ungranted table, except that `EXPLAIN` of a granted view names the table and columns that it scans. `ungranted-table-described` holds.
