# The audit blamed a table that was right

**Found by** a tester (a model) who tried pairs of overlapping DDL, and by a model that checked the promises. Neither saw a wrong answer.

**A removed subpartition.** If it was dropped while weakly locking DDL on its table was open, the table was copied again. Dropping or detaching a partition locks only its own parent, so the description that committed last still had it.
A drop now counts as the table's last change. A description that could not see the last change loses the partitions that the mirror lacks, unless its transaction has locked them.
`OverlappingDdlTest.takingAwayASubpartitionBesideOpenDdlCopiesNothing` failed before, at its drop, on 15 and 18.

**A capture node that wakes.** After a pause in which another took over, it logged differences in tables and counted repairs. Its successor had deleted the receipts of the commits that it still held, so their DDL looked unseen.
Before a repair, the audit now checks that the slot has not passed the commit in hand, and resumes if it has.
`AuditTest.aNodeThatWakesAfterAnotherTookOverBlamesNoTable` failed before, on 15 and 18. It drives the audit of the stale node directly, and pauses no process.

**A table that was published late.** A partitioned table that is created while another transaction has locked the publication needs no copy if it is empty, or its partitions are published on their own. Its later entry in the publication was taken for an unseen change, as seed 20008 of the seeded migrations showed. `Ties` now lets a first entry pass.
`MigrationTest.aTableThatWasMissingNothingIsNotBlamedForBeingPublishedLate` failed before, on 15 and 18.

**Cost.** The notice `dropped` has the new field `writer`.

Also seen: during a new copy of everything, the leading node went on listing its earlier "Capture has stopped" for over 30 s.

**A new tester (a model) tried the code at `8cc60f23`.** The random runs above made partitioned tables while another transaction held the publication, with no wrong state. A table that was published late, then taken out and put back unseen, was still copied again. Needless copies were not counted.
