# Capture's upgrade waited for a running `pg_dump`

**Found by** a tester (a model) who read the latest fixes beside PostgreSQL.

**How it showed.** Capture was restarted from 0.3.0 on this release while a dump ran. The mirror stood still for the 35 s that were watched, and caught up 4 s after the dump ended. `status` said only "It is starting".

**Cause.** The upgrade added columns to `commit_hook`, on which `pg_dump` holds a lock. From 0.2.0 it also dropped that release's tables.

**Fix.** The columns are in a new table, `at_commit`. The old one keeps its trigger, for transactions that run the old functions. The tables of 0.2.0 are left to the next start if they are locked.

**Test.** The upgrades from all three releases in `UpgradeTest` run beside a dump's locks, and failed before.

**Cost.** One more unlogged table in Tidewater's schema.

**Failed tries.** The new table's trigger was first created after the event triggers' function, which took it for DDL in a restored copy and retired the publication. `UpgradeTest` caught that.
