# Any process of `nobody` could read the companion of a node that ran as root

**Found by** an independent tester (a model), reading the manual against the promises.

**Cause.** The folder, with its trusting socket, belonged to `nobody`.

**Fix.** `ServerFolder` puts it inside a folder of root's that only the group 65530 may enter, and runs the server in that group. Linux also denies `/proc` and tracing across groups.

**Test.** `CompanionTest.theCompanionsFolderIsPrivateAndEndsWithItsNode` looks in as `nobody`, by the path and through `/proc`.

**Not chosen.** An unused user id would be simpler, but `initdb` refuses one without a name.

**Left.** Such a process can still kill the companion, which is then replaced.
