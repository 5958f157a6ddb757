# `postgres install` with a new exclusion stops a running capture

**Found by** a tester (a model) who added a pattern to the file, and ran `postgres install` before `up`.

**How it shows.** Capture stops and blames an old file, and `up` only waits. No value leaks, and a restart of capture cures it.

**Cause.** `install` records the file's settings in the database. `up` compares the file with those, and so does not restart capture.

**Fix.** `install` makes that comparison first, and restarts the capture nodes of its folder if the file differed. One on another host still needs a restart by hand, as after `up`.

**Test.** `PostgresIT.mirrorsPgbenchIntoMinio` checks that the old process has ended, and that the column is gone.

## The same after an exclusion is lifted

**Found by** a tester (a model) who read that fix, lifted an exclusion with `up --set`, and ran `postgres install`.

**How it shows.** Every later `up` refuses the cluster's own file as an old one, so capture stays down once it has stopped. Nothing is lost or leaked.

**Cause.** The comparison saw only changes that leave more out. Capture ran on and wrote its old choice back, so the history held the file's choice as a replaced one.

**Fix.** `install` stops the capture nodes of its folder whenever the database's choice differs from the file's, installs, and starts them again, even if installing fails. It refuses an old file or a pattern that matches nothing before it stops any.

**Test.** The same test lifts an exclusion and checks that the old process has ended and that `up` succeeds. Three refused installs and one without a change leave capture running.

**Cost.** Capture is down while such an install runs, waits for locks included.
