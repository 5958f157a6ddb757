# `uninstall` drops an application's function that has one of Tidewater's names

**Found by** a tester (a model), reading [the check of Tidewater's schema](uninstall-dropped-a-table-in-its-schema.md). It is open.

**How it shows.** A function that the application made in the schema `tidewater_<id>`, under a name that any release has used, is dropped with that schema. Any other name is refused.

**Cause.** Upgrades leave earlier releases' functions behind, and only their names are listed.

**Weighed, not built.** The owner does not tell, since a superuser may install for another role. Nor does the row's age, which a restore changes. A list of all released signatures would, but one that it lacks would keep `uninstall` from freeing the database.

**Test.** `InstallationTest.uninstallingKeepsAFunctionThatHasAReleasedName`, marked as a known bug.
