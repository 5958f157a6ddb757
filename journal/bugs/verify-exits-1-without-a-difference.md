# `verify` exited 1 when it had found no difference

**Found by** a tester (a model) who ran it beside a `TRUNCATE` or `VACUUM FULL` every 0.2 s.

**How it showed.** It said "Try again" and exited 1, which D16 reserves for a difference.

**Cause.** Every command exited 1 on any error.

**Fix.** `verify` exits 2 on an error. It still cannot compare a table that is rewritten after its snapshot was taken.

**Test.** `PostgresIT.mirrorsPgbenchIntoMinio` expects 2 of a `verify` that is refused, and 1 of a difference.

**Cost.** A script that looks for 1 alone no longer notices a `verify` that could not run.

**Tried to break it.** It exited 0 for an equal mirror, and 2 for three kinds of error.
