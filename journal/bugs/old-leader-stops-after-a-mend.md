# A source leader of 0.5.0 stopped after a newer one had mended the bucket

**Found by** an independent tester (a model), on a rolling upgrade with a lost file.

**How it showed.** The old node kept the lead and refused all writes with `57P03`. `status` said that the source came from an old disk. Nothing was lost.

**Cause.** `MirrorIds.cursorAt` changes the history's hash on purpose, so that an old node cannot write under the tables' former ids. Mending did not wait until all source nodes were upgraded.

**Fix.** It waits. Each node asks the others for a gauge that 0.5.0 lacks (`Upgrade`). Once all have it, the node notes that in its folder, and a node with an empty disk takes another's word. So a node that is down later holds nothing up.

**Not chosen.** Waiting only for nodes that answer as old ones. In the run that showed the bug, the old node was paused when the new one took the lead.

**Test.** `MendingTest.nothingIsCopiedUntilEveryNodeIsUpgraded`, with a lost file and with an emptied bucket. On a cluster with a real node of 0.5.0, that node led and took writes, and the table was copied once it was upgraded.

**Cost.** A loss stays until the upgrade is done, as under 0.5.0. So it does if the source's nodes cannot reach each other's status ports, or one has been down since before the upgrade. `status` names the node.

**What stays,** by reading: 0.5.0 cannot read the log entry that skips positions after a restore. So a backup of upgraded nodes must be started with the new release on all of them.
