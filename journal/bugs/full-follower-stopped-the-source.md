# One follower's full disk filled the leader's

**Found by** an independent tester (a model), on disk faults.

**How it showed.** With one source node's disk full, the leader kept its whole log until its own disk was full, and writes stopped. A follower whose disk hung did the same, and called itself healthy.

**Cause.** Snapshots and purging waited for any follower that answered and lacked the latest snapshot. Nothing bounded that wait.

**Fix.** `LogHold` ends the wait once the log has grown by the snapshot's size plus 16 intervals between snapshots, or once a quarter is left of the disk that writes could take. A follower that is faster than the writers is done by then. `Pace` makes a member that is 15 s behind say so. Store voters share both.

**The first try failed.** With the log purged, the leader sent the full follower a snapshot thirty times a second, and ran out of heap. It now rests for 3 s between transfers. Ratis also kept the files of every broken transfer, which may be why a replaced node once filled its disk. `IncomingSnapshots` deletes them.

**Rejected.** Counting only a follower that makes progress: one that fails at 80% of each snapshot always does. Keeping a full member from starting: a lone one must run to free its own space.

**Test.** `LaggardTest` and `IncomingSnapshotsTest`.

**Cost.** The first bound made [a replaced node fall short](replaced-node-beside-a-tight-leader.md).
