# `uninstall` left `REPLICA IDENTITY FULL` on two kinds of table

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** A table that an extension had adopted, and a partition whose `DETACH CONCURRENTLY` was interrupted, kept the identity that the mirror had given them. The command said nothing, and dropped the record of it.

**Cause.** It restores the tables that could be mirrored, and named only those out of reach.

**Fix.** It now looks at every table afterwards. It restores what is left once the publication has gone, or prints the statement. PostgreSQL lets nobody alter a half-detached partition, so that one is printed.

**Test.** `InstallationTest.uninstallingRestoresTheIdentityOfATableThatAnExtensionHasAdopted`.
