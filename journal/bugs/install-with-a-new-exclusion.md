# `postgres install` with a new exclusion stops a running capture

**Found by** a tester (a model) who added a pattern to the file, and ran `postgres install` before `up`.

**How it shows.** Capture stops and blames an old file, and `up` only waits. No value leaks, and a restart of capture cures it.

**Cause.** `install` records the file's settings in the database. `up` compares the file with those, and so does not restart capture.

**Fix.** `install` makes that comparison first, and restarts the capture nodes of its folder if the file differed. One on another host still needs a restart by hand, as after `up`.

**Test.** `PostgresIT.mirrorsPgbenchIntoMinio` checks that the old process has ended, and that the column is gone.
