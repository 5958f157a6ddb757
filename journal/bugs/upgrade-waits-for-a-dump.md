# Capture's upgrade waited for a running `pg_dump`

**Found by** a tester (a model) who read the latest fixes beside PostgreSQL.

**How it showed.** Capture was restarted from 0.3.0 on this release while a dump ran. The mirror stood still for the 35 s that were watched, and caught up 4 s after the dump ended. `status` said only "It is starting".

**Cause.** The upgrade added columns to `commit_hook`, on which `pg_dump` holds a lock. From 0.2.0 it also dropped that release's tables.

**Fix.** The columns are in a new table, `at_commit`. The old one keeps its trigger, for transactions that run the old functions. The tables of 0.2.0 are left for later if they are locked.

**Test.** The upgrades from all three releases in `UpgradeTest` run beside a dump's locks, and failed before.

**Cost.** One more unlogged table in Tidewater's schema.

**Failed tries.** The new table's trigger was first created after the event triggers' function, which took it for DDL in a restored copy and retired the publication. `UpgradeTest` caught that.

## From before 0.3.0

**Found by** a tester (a model) who ran a real `pg_dump` beside the upgrade from 0.2.0.

**How it showed.** Capture waited for an exclusive lock on an application's table, and a query of another table got `55000` after 30 s. A dump by a role that is no superuser failed with `permission denied for table settings` until capture's next start.

**Cause.** 0.2.0 gave every table with a TOAST table `REPLICA IDENTITY FULL`, and the upgrade gave the table its own back before it described the source. The tests above lock only Tidewater's own tables. The tables of 0.2.0 were dropped only at a start.

**Fix.** A `FULL` that is no longer needed logs more than the mirror needs, never less, so it stays unless the transaction has the exclusive lock anyway. Every 10 s capture looks for such tables and for those of 0.2.0 (`Leftovers`), and asks briefly for the lock. Where `FULL` would fail updates or stop a subscription, it goes at once, as before, and now also when such a publication is created.

**Test.** In `UpgradeTest`: `theUpgradeFromTheSecondReleaseDoesNotWaitForADumpOfTheApplicationsTables` and `anyRoleCanDumpOnceTheDumpBesideTheUpgradeHasEnded` failed before. `anIdentityThatWouldFailUpdatesIsGivenBackAtOnce` covers the new state.

**Cost.** One more catalog query every 10 s. While a dump outlasts the upgrade, one table's users wait up to 0.4 s in every 10, and the log stays as large as under 0.2.0. Until the old tables are gone, a role that cannot read them cannot dump, as under 0.2.0. They are not opened to everyone, since `settings` holds the prefix of Tidewater's messages.
