# W11: `uninstall` dropped the application's objects

**Found by** the search of 0.3.0, by models that read and ran it.

**How it showed.** A view and a column default that called `current_position()` were gone after `postgres uninstall`, without a word.

**Cause.** `DROP SCHEMA … CASCADE`.

**Fix.** `uninstall` looks in `pg_depend` for outside objects that use the schema's functions, relations or types. If there are any it names them and changes nothing; capture keeps running. It looks again in the transaction that drops the schema.
Temporary objects do not count.

**Test.** `InstallationTest.uninstallingDropsNothingOfTheApplications` failed before, on 15 and 18.

**Cost.** Such objects must be changed before an uninstall. In an emergency, dropping the slot still frees writes at once.

The outside check `uninstall-drops-the-owners-objects` holds.

**Tried to break it.** A tester (a model) used the schema in a policy, a function's SQL body, a column's type, a domain's default and a cast. On 18 `uninstall` refused each time. It found that [a table inside Tidewater's schema](uninstall-dropped-a-table-in-its-schema.md) was still dropped.
