# `uninstall` drops an application's function that has one of Tidewater's names

**Found by** a tester (a model), reading [the check of Tidewater's schema](uninstall-dropped-a-table-in-its-schema.md).

**How it shows.** A function that the application made in the schema `tidewater_<id>`, under a name that any release has used, is dropped with that schema. Any other name is refused.

**Cause.** Upgrades leave earlier releases' functions behind, and only their names are listed.

**Weighed, not built.** The owner does not tell, since a superuser may install for another role. Nor does the row's age, which a restore changes. A list of all released signatures would, but one that it lacks would keep `uninstall` from freeing the database.

**Fix.** Each install lists in the database what the schema then holds, less what was a stranger's before it. Whatever is not on that list is refused, tables and types too. Names judge only once, in a schema of 0.5.1 or earlier, which has no list.

**Test.** `InstallationTest.uninstallingKeepsWhatHasAReleasedName`.
