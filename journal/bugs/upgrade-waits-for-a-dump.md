# Capture's upgrade waits for a running `pg_dump` (open)

**Found by** a tester (a model) who read the latest fixes beside PostgreSQL.

**How it showed.** Capture was restarted from 0.3.0 on this release while a dump ran. The mirror stood still for the 35 s that were watched, and caught up 4 s after the dump ended. `status` said only "It is starting".

**Cause.** The upgrade adds columns to `commit_hook`, on which `pg_dump` holds a lock.

**Test.** `InstallationTest.anUpgradeDoesNotWaitForADump`, which is marked as a known bug. No fix has been tried. A new table in place of the new columns would need no such lock.
