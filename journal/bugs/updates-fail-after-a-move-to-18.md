# Updates fail after a move to PostgreSQL 18 without uninstalling

**Found by** a tester (a model) of the operator's tools.

**How it shows.** After `pg_upgrade` from 15 to 18, with capture stopped, an update of a table without a key and with a stored generated column got `42P10` until `up`. A dump restored into 18 does the same.

**Cause.** The table has `REPLICA IDENTITY FULL` for the mirror. Version 18 refuses its updates while a publication leaves out a generated column, as every publication from an earlier version does. Capture corrects that when it next resumes.

**Fix.** After `pg_upgrade`, nothing installed can act in time: earlier versions lack the option, and PostgreSQL checks before it fires the guard. So the upgrade is refused instead. Once such a table exists, so does `uninstall_before_pg_upgrade`, with a `regproc` column, at which `pg_upgrade` stops its check. It stays until the uninstall, and also stops a move to 16 or 17.
Leaving such tables out before version 18 would have taken them from all who never upgrade.

**Tests.** `ApplicationWinsTest.pgUpgradeStopsAtItsCheckOnlyWhereUpdatesWouldFailAfterIt`, and for a dump `aTableWithoutAKeyTakesUpdatesAfterAMoveToVersion18`.
