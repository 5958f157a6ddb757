# A source leader whose large uploads were stuck kept the lead

**Found by** a tester (a model) of the core. [The fix of S7](s7-source-leader-without-store.md) had named it as a cost.

**How it showed.** The leader's packets to the store were lost if they had over 1,500 bytes. `live` stood still for the 80 s that were watched, although both followers reached the store.

**Cause.** The probe sent a tiny object, so the leader passed it.

**Fix.** The probe writes, reads and deletes an object of 256 kB. To count a leader with failing uploads as outdone was not chosen: with the same fault on all nodes, the lead would have moved for ever.

**Test.** `CutOffLeaderTest.soDoesOneThatCanWriteOnlySmallObjects`, which fails without the fix.

**Cost.** While capture is stalled, each follower moves up to 1 MB a second to and from the store.

**Tried to break it.** Three times in a row, a real leader lost its packets to the store above 1,500 or 4,000 bytes. Each time the lead moved, and `live` was at most 14 s old. `CutOffLeaderTest` had come to accept any count of inserted rows, and demands the exact one again.
