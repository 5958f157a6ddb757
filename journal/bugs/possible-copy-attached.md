# A withheld copy of an excluded column was published once its table was attached

**Found by** the author (a model) of [the fix before it](excluded-column-renamed-and-attached.md), who left it open.

**How it showed.** `CREATE TABLE backup AS TABLE cards` withheld `backup.pin`, as it should. After `backup` was attached to a mirrored table, the values appeared there.

**Cause.** A root withheld only those columns of a partition that a pattern had named. It cannot withhold all: every new partition has a column that is named like its root's.

**Fix.** A table's note says whether it was a root (`was_root`). If such a table turns up as a partition and is not empty, its root withholds every column that it withholds (`brought_along`).

**Test.** `LastingExclusionsTest.soDoesAPossibleCopyIfItsTableBringsRows` failed before, on 15 and 18.

**Cost.** A table that is filled and then attached takes from its root a column that only shares its name with an excluded one. So does a partition that is detached and attached again.
The DDL gets a warning, and `source.allow_columns` lets the column through.

**Tried to break it.** On 15, a copy was attached in the transaction that made it, and through a second level of partitions. SQL showed the column in neither root. The bucket was not searched.
