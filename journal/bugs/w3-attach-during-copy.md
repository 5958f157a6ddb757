# A table that was attached during its parent's copy lost its rows

**Found by** the search of 0.3.0, by models that read and ran it.

**How it showed.** The parent was served without the attached rows.

**Cause.** `Upkeep` told the catalog that the partition was empty, meaning to move its rows from the mirror, and then skipped that for a pending parent. The copy went on over the partitions that it had surveyed.

**Fix.** Rows are moved only into a table that is not pending. Otherwise the partition counts as filled, which starts the copy over.

**Test.** `MigrationTest.aTableThatIsAttachedWhileItsParentIsCopied…`, which failed on 15 and 18 without the fix.

**Cost.** The parent's copy starts again.

**Tried to break it.** In one process, on 15 and 18, a tree of partitions was attached during a slow first copy, and parts of it were detached and attached again around three restarts of capture. Rows and feeds were right. The outside check holds.
