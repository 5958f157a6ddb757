# An excluded column was published once its table was renamed and attached

**Found by** two testers (models) who read the fix of [A3](a3-exclusions-forgotten.md).

**How it showed.** A table with an excluded column was attached to a mirrored parent, and the values appeared there. It took a rename of the column or of the table first, or that the table was a detached partition of the one that the pattern names.

**Cause.** The parent withheld only those columns of a partition that a pattern named at that moment.

**Fix.** A table's note also lists the columns that a pattern has ever named, and the parent withholds those (`ever_named`). Notes of 0.3.0 lack the list, so in a table that is older than the pattern every hidden column counts.
Withholding all of a partition's hidden columns was only reasoned about: each new partition would take a column from its parent that merely shares a name with an excluded one.

**Tests.** `LastingExclusionsTest.aRenamedColumnStaysOutWhenItsTableBecomesAPartition` and `soDoesOneWhoseTableIsNewerThanThePattern` failed before, on 15 and 18.

**Limits.** It left out a column that is withheld only as [a possible copy](possible-copy-attached.md).

**Tried to break it.** On 15 and 18, a partition was detached, its column and it renamed, and it was attached to one table and then moved to another. The values stayed out. A possible copy did leak, and is [fixed](possible-copy-attached.md).
