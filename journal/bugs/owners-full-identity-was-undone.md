# An owner's own `REPLICA IDENTITY FULL` was undone

**Found by** a tester (a model) of the operator's tools.

**How it showed.** A table was created without a key, given `FULL`, and put in the application's own publication. After `postgres uninstall`, its exclusion or `ADD PRIMARY KEY`, it had `DEFAULT`, and its updates failed with `55000` or `42P10`.

**Cause.** The mirror had set `FULL` at `CREATE TABLE`, and noted that. The owner's statement changed nothing in the catalog, so the note stayed.

**Fix.** The event trigger drops that note when a statement's text gives the table `REPLICA IDENTITY FULL`.

**Test.** `ApplicationWinsTest.aFullIdentityThatTheOwnerChoosesOverTheMirrorsIsKept` failed before. The tester's 9 cases hold.

**Limits.** PostgreSQL shows a trigger no text of a statement inside an SQL function. A choice from before this release left no trace, so repeat the statement.

**The try to break it.** A tester (a model) ran 28 sequences of DDL on 18, which all worked. One text that set `FULL` on 600 tables took 34 s of processor time against 18 s, in one noisy run each.
