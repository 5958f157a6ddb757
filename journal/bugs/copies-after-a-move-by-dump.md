# After a move by dump, copies of an excluded column were published

**Found by** a tester (a model) who loaded a dump into a new server, and ran a migration there before `postgres install` and `up`.

**How it showed.** `live` served the password in a new column of a table that had once dropped one, in a table that was rebuilt under its name, and in a new table that got DDL between `install` and `up`.

**Cause.** A column counted as older than the pattern if its number was at most the one that the record had for its table. A dump renumbers columns. [The check for unwatched copies](restore-reuses-an-oid.md) ran only in the same database.

**Fix.** It runs in another database too. There a namesake counts as older only if capture had seen a column of its name in a table of that name.

**Test.** `LastingExclusionsTest.copiesThatAreMadeAfterAMoveByDumpAreWithheld`, with and without `uninstall`, failed before. The tester's 18 cases hold.

**Cost.** A column that only shares the name is withheld if it, or its table, was renamed after capture last ran.

**The try to break it.** A tester (a model) moved from 15 to 18. Copies stayed out, and seven innocent namesakes stayed in.
