# A follower acknowledged entries that it had not synced

**Found by** an independent tester (a model), reading Ratis's own fixes since 3.3.0. On its jar alone, 127 of 1,900 appends after a truncation were reported done before their sync (RATIS-2906). No loss was seen on a cluster: it takes a power cut within that sync.

**Cause.** The writer completes a write at once if its index was ever flushed, and a truncation does not lower that mark. Our own wait for entries that arrive twice had a like hole: it trusted the flush index while a truncation was still queued.

**Fix.** One rule in `SyncedReplies` replaces that wait. A reply leaves once the writer has taken up every append so far, on any connection, and the flush index covers the reply. 3.3.1 has none of these fixes.

| Ratis's issue | Here |
|---|---|
| 2902: a snapshot discards queued writes, which are never answered | A snapshot's chunks wait for those writes. |
| 2903: after a lost reply, a new leader never commits its first entry | A heartbeat acknowledges its previous entry, if that is synced. |
| 2761: a candidate raises its term beside a vote | By reading, no second leader can come of it: the vote ends the candidacy before it is counted. The stored vote may be stale, and `Admission` trusts no disk after a restart. Not tested. |
| 2645: a term that could not be stored is used all the same | By reading, the same rule covers it. Not tested. |

**Test.** `SyncedRepliesTest`, on a stand-in for the log, since the real writer cannot be stopped between a write and its sync. `AppendOrderTest.anEntryThatArrivesTwiceIsNotAcknowledgedBeforeItIsSynced` covers the wiring in a real group.

**Not chosen.** Holding replies in a gRPC interceptor cannot see those of a connection that has closed.

**Cost.** A few futures for each message to a follower.
