# `verify` reported a difference while everything was copied again

**Found by** a tester (a model) of the operator's tools.

**How it showed.** The slot was lost, and `verify` was started during the new copy. It exited 1 once that had ended, and 0 when run again.

**Cause.** The new copy appears in one commit. `verify` read the mirror at its snapshot's position, which that commit skips, and so got the rows from before the slot was lost.

**Fix.** It starts again if the mirror's history has changed while it waited. If the source's log is behind the mirror, as after a restore, it first waits for capture's next commit.

**Test.** `PostgresIT.mirrorsPgbenchIntoMinio` failed before. It loses the slot, and does not take the log back.

**Cost.** None.

**A new tester (a model) tried the code at `618278bc`.** `verify` across a lost slot exited 0 on 15 and 18, and on 18 with apply paused. It still exited 1 for a real difference. `uninstall` named the node that it stopped. A restore that takes the log back, and a refused `uninstall`, were only read. Its test only gained assertions.
