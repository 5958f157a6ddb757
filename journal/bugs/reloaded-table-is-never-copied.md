# A table that a job kept reloading was never copied

**Found by** a tester (a model) who read the fix of [truncation-opens-a-stale-table](truncation-opens-a-stale-table.md). No release had it.

**How it showed.** A job looped over `TRUNCATE`, `INSERT` and a second of work, with 20 ms between its transactions. The table stayed pending, and a new copy of everything did not end until the job stopped.

**Cause.** A truncation ended a copy only after a survey had checked the table's description. A survey needs the table's lock, which the next reload already had, and each truncation threw the attempt away.

**Fix.** Such a truncation starts a check of the description alone (`Proofs`), which outlives the copy. It needs no lock, except to print a generated column, and then it keeps asking for it. A later truncation finishes the table. A new doubt gives the table a new id, which voids the check.

**Test.** `OverlappingDdlTest.aTableThatIsAlwaysLockedByItsNextReloadBecomesReadable` hands the lock from each reload straight to the next.

**Cost.** Such a table takes a few reloads to become readable. While one with a generated column is locked, its check delays each step of other surveys by up to 200 ms.

**A new tester (a model) tried the code at `8cc60f23`.** A table under one or two reloading jobs became readable in 4 s if its description was right. If that is stale, two jobs or several such tables keep it unreadable, and hold up an idle table too.
