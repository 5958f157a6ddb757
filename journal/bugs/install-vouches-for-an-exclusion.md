# `postgres install` succeeded though its exclusion was not in force

**Found by** a tester (a model) who read the command.

**How it showed.** A transaction with DDL was open. `install` with a new exclusion restarted capture and exited 0 after 23 s, and `live` served a value that was written after that.

**Cause.** It waited 20 s for the restarted node and ignored the outcome. For a node that ran elsewhere it did not wait at all.

**Fix.** While any capture node runs, `install` waits until the mirror's own record shows every table described under the file's choice (`ChoiceInForce`). It exits 1 once capture's reports have stood still for 20 s. If no node runs, it says that the choice waits for `up`.

**Test.** `InstallIT.failsWhileItsExclusionIsNotInForce`.

**Cost.** With a new choice, `install` also waits for capture's backlog, or for a new copy of everything.

**The try to break it.** It held for a tester (a model) with a new, a lifted and an unchanged exclusion, after a restore and with a dead store. With a paused store it once had not returned after 60 s. Its limit was checked only between reads of the store, and one read of a silent store is six tries of 15 s.
Each question now gets 20 s (`StoreQuestions`, and its test), and beside a paused store the command ended after 24 s. With a new choice it still took 160 s, and then exited 1 and named the store. Most of that was the wait for the restarted capture node, which counts as starting during its own first read. The command now asks the store before it waits for that node. That was tried on a real cluster, and has no test in the project.
