# After a switchover, the slot stayed on the former primary

**Found by** an independent tester (a model), on the guide to failing over.

**How it showed.** The former primary, now a standby, held log without bound, and could not synchronize the new slot. `status` was healthy.

**Cause.** Capture passed over every host that was a standby.

**Fix.** `LeftSlot` drops a standby's slot of the mirror that is not synchronized and is still before the last promotion. It waits 30 s first, unless that standby synchronizes slots, so that a failover manager's copy is spared.

**Rejected.** Advancing it. Without `hot_standby_feedback`, PostgreSQL 15 would later decode from it with catalog rows missing.

**Test.** `HistoryTest.aSwitchoverLeavesNoSlotThatNothingMoves`.

**Limit.** Capture cannot reach a host that the source's address does not name.

**Weighed for that case, and not built.** Connecting to the address that the name led to before, or to those in `pg_stat_replication`: that would send the source's password to a host that nobody named, and that may be another's by then. Telling from the new primary: only with `hot_standby_feedback` does it see that some slot on a standby stands still, and never which.

**Later.** That sign is now used. `status` names a standby whose feedback has been older than every logical slot of the primary, and than capture's arrival there, for 45 s (`UnreachedServerTest`). Another program's idle slot on that standby gives the same words, which say so.
A server that sends no feedback, and that the address does not name, shows capture nothing at all. No other system breaks its contract there, so it stays a known issue, as does a standby without a slot (`aSwitchoverLeavesNoUnnoticedSlotOnAStandbyThatUsesNoSlot`).
