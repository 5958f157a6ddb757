# Stalls that were weighed and left

**Found by** reading the manual and the records of random migrations.

**A new copy of everything** follows an event trigger that was disabled for a moment, and [a commit that cannot be decoded](undone-ddl-makes-a-commit-undecodable.md). The mirror stands still meanwhile.
The first could be left to the look for DDL that fires no trigger. But that look has known gaps, which would then give wrong answers where today there is a delay. So it was not built. `OverlappingDdlTest.anEventTriggerThatWasDisabledForAMomentCopiesNothing` is marked as a known bug.

**A materialized view that is refreshed faster than it is copied** never opens. Its rows are in no log, so each copy ends at a position where they are already out of date. It could open only with old rows, or by holding all tables back. It has no test.

**Dropping or truncating one partition** [still starts a copy over](rotation-started-a-copy-over.md) if the table has no key.

**Tables that stayed closed for over 100 s in random migrations** (seeds 60901 to 60904) did not show again. Seed 60902 ran for 330 s on three cores, with 9 kills of capture and 542 transactions. None of 2,848 comparisons was late or wrong.
The failed runs took up to 1,800 s at a load of over 200, so this shows no fix.
