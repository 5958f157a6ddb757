# `uninstall` dropped a table that someone had made in Tidewater's schema

**Found by** a tester (a model) who tried to break the check for dependent objects.

**Cause.** That check passed over everything inside the schema, and `DROP SCHEMA … CASCADE` did the rest.

**Fix.** `Dependents` also names each relation, function and type there that no release has installed, and `uninstall` then changes nothing.

**Test.** `InstallationTest.uninstallingDropsNothingOfTheApplications` fails without it.
