# `postgres uninstall` beside a capture node on another host left a slot behind

**Found by** a tester (a model) of the operator's tools.

**How it showed.** While `uninstall` waited for a lock, a capture node that stood by took over and made a new slot. The command reported success. The slot stayed with nothing to read or bound it, and two tables kept `REPLICA IDENTITY FULL`.

**Cause.** The command stops only the nodes of its own host, and nothing kept the others out.

**Fix.** It holds the capture nodes' lock from start to end. If a node has that for over 7 s, it refuses and changes nothing.

**Test.** `InstallationTest.uninstallingKeepsCaptureNodesOutOrRefuses`, which fails without the fix.

**Cost.** A standby that takes over before the command has the lock must be stopped by hand.

**Tried to break it.** Beside a second capture node it refused three times of three, and removed nothing. It did not say that it left the local node stopped. Now it names what it has stopped, and `PostgresIT` checks that. It cannot refuse first, since a node that stands by holds no lock until the local one has gone.

**A new tester (a model) tried the code at `618278bc`.** `verify` across a lost slot exited 0 on 15 and 18, and on 18 with apply paused. It still exited 1 for a real difference. `uninstall` named the node that it stopped. A restore that takes the log back, and a refused `uninstall`, were only read. Its test only gained assertions.
