# A standby's copy of the slot held log for good once it stopped synchronizing

**Found by** a tester (a model), reading [the fix for a former primary's slot](slot-left-on-the-former-primary.md).

**How it showed.** With `sync_replication_slots` turned off again, the standby kept all log from then on, and `status` was healthy.

**Cause.** Capture left a synchronized slot to PostgreSQL, which neither moves it then nor lets anyone drop it.

**Fix.** Once it is `max_wal_size` behind, `SyncedSlot` calls `pg_sync_replication_slots()` there. If that fails, or would give the standby copies of others' slots, `status` names the standby and the cure.

**Limit.** The source's address must name the standby.

**Test.** `HistoryTest.aStandbyThatStopsSynchronizingKeepsNoLogWithoutBound`.
