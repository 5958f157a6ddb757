# A second `up --no-start` took an exclusion, and told the database nothing

**Found by** an independent tester (a model), following the guide to deployment.

**How it showed.** The command exited 0. A migration then copied the excluded column, and capture's first start allowed the copy along with all that existed.

**Cause.** Only the run that creates the folder installed. Later runs left that to capture, which this one does not start.

**Fix.** If the database has another choice, the command records the file's as `postgres install` does. With any exclusion it fails if the database is away.

**Test.** `InstallIT.aSecondUpThatStartsNoNodePutsItsExclusionInForce`.
