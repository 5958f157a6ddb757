# Capture's upgrade waited for a running `pg_dump`

**Found by** a tester (a model) who read the latest fixes beside PostgreSQL.

**How it showed.** Capture was restarted from 0.3.0 on this release while a dump ran. The mirror stood still for the 35 s that were watched, and caught up 4 s after the dump ended. `status` said only "It is starting".

**Cause.** The upgrade added columns to `commit_hook`, on which `pg_dump` holds a lock. From 0.2.0 it also dropped that release's tables.

**Fix.** The columns are in a new table, `at_commit`. The old one keeps its trigger, for transactions that run the old functions. The tables of 0.2.0 are left to the next start if they are locked.

**Test.** The upgrades from all three releases in `UpgradeTest` run beside a dump's locks, and failed before.

**Cost.** One more unlogged table in Tidewater's schema.

**Failed tries.** The new table's trigger was first created after the event triggers' function, which took it for DDL in a restored copy and retired the publication. `UpgradeTest` caught that.

**Still open from before 0.3.0.** A tester (a model) ran a real `pg_dump` beside the upgrade from 0.2.0. Capture waited for an exclusive lock on an application's table, and a query of another table got `55000` after 30 s. By reading: 0.2.0 gave every table with a TOAST table `REPLICA IDENTITY FULL`, and the upgrade gives the table its own back before it describes the source. The tests above lock only Tidewater's own tables. `UpgradeTest.theUpgradeFromTheSecondReleaseDoesNotWaitForADumpOfTheApplicationsTables` is marked `@KnownBug`. No fix was tried. One would put off giving back an identity while its table is locked. The tester also saw that a dump by a role that is no superuser fails with `permission denied for table settings`, until a later start drops the tables of 0.2.0.
