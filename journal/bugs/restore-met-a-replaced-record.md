# `pg_restore --clean` could fail beside a running capture

**Found by** `InstallationTest.theMirrorFollowsARestoreOfTheWholeDatabase`, which failed once.

**How it showed.** The restore got "tuple concurrently updated" when it dropped Tidewater's function `remembered()`.

**Cause.** Capture keeps its records as functions, and `CREATE OR REPLACE FUNCTION` takes no lock. A `DROP` at the same moment waits for the row, and then fails because it was replaced.

**Fix.** The writer first takes a share lock on the function, for which `DROP` waits.

**Test.** `InstallationTest.aRestoreMayDropWhatCaptureIsJustWriting`, which fails without the fix.

**Cost.** None.

**Tried to break it.** Eight runs of `pg_restore --clean` beside capture passed, which is too few to show that a race has gone.
