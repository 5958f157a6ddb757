# A view that used a join's whole row showed other columns than at the source

**Found by** the model that [checked the promises](../promise-checks.md).

**How it showed.** `SELECT to_jsonb(j) FROM (a JOIN b ON id = k) j` in a view showed columns that were added or renamed later. It also showed columns that the view's owner may not read. No release had it.

**Cause.** PostgreSQL fixes a join's columns at `CREATE VIEW`, but prints `j.*` and records no dependency on them. Only a table's whole row was recognized.

**Fix.** Within a view that reference gets `0A000`. A join's single columns, and `j.*` where PostgreSQL expands it, still work.

**Test.** `ViewsIT.theWholeRowOfAJoinIsRefusedInAView`, which got an answer before.

**Cost.** Such a view cannot be read even while its answer would be right.

**Tried to break it.** The join's row under `count`, in a scalar subquery and in a lateral one was refused. `j.*`, `ROW(j.*)`, `(j).name` and the row of a subquery agreed, those read again also after a column was added and another renamed.
