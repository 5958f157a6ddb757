# `postgres install` with a new exclusion stops a running capture (open)

**Found by** a tester (a model) who added a pattern to the file, and ran `postgres install` before `up`.

**How it shows.** Capture stops and blames an old file, and `up` only waits. No value leaks, and a restart of capture cures it.

**Cause.** `install` records the file's settings in the database. `up` compares the file with those, and so does not restart capture.

There is no test, and no fix has been tried. `install` could restart capture when `Exclusions.awaitRestart` held before it.
