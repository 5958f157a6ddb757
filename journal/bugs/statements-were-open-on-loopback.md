# On loopback, any account of the machine could read all users' statements

**Found by** an independent tester (a model), reading the manual against the promises.

**Cause.** Status pages asked for their password only with TLS.

**Fix.** `/statements` always needs it. The page stays open, and links to `/login` in that list's place.

**Tests.** `AdminServerTest.statementsNeedThePasswordEvenOnLoopback` fails without it. `MirrorIT` logs in with a browser.

**Cost.** A script that reads `/statements` on loopback must now send the password.

**No bug.** The same reading named `workload.json`, which has queries' values. Only the node's account can read it, as with the cached rows beside it.
