# A new copy of everything filled capture's disk

**Partly fixed.** It is still so for tables that are updated, or whose statistics are lost.

**Found by** an independent tester (a model), on disks and memory.

**How it showed.** After a lost slot, the new copy wrote a table of 1.3 GB to capture's disk, though `source.row_cache` was 400 MB and the table was only ever inserted into. A disk of 600 MB filled, and the copy started over without end.

**Cause.** A new copy tracked every table that has a large value, since the server may have lost its statistics. It publishes nothing until it is whole, and the cache drops only what is published.

**Fix.** A table is left out if the statistics count no update, and inserts of at least half its rows. Should it get an update that leaves out a large value after all, that table alone is tracked and copied again, as one is that had no large value at the start.

**Considered, and not built.** Dropping the notes of copied rows. The mirror cannot be asked for them before the copy is published, so each miss that the source cannot answer would start that table over, without end under steady updates. That would break new copies that work today. A whole fix must read rows from the unpublished chunks.

**Tests.** `RecoveryTest.aNewCopyCachesNoRowsOfATableUntilItIsUpdated`. `RecentValuesTest.writesThatAwaitTheirCommitStayWithinTheRoom` is a known bug, and shows the cause of the rest in the cache alone.

**Cost.** A table whose first such update ever comes during a new copy is copied twice.
