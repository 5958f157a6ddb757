# A leader whose entries did not reach its followers kept the lead

**Found by** a tester (a model) of the core.

**How it showed.** Packets of over 1,500 bytes were lost on the connections that the source's leader had opened to its followers. Nothing committed for the 45 s that were watched, and `status` was healthy. The store's leader stalled in the same way in one try of four.

**Cause.** Heartbeats are small and travel apart from entries, so no follower stood for election. A handover needs a follower that has the whole log, and none had.

**Fix.** A leader steps down if it has synced entries of which none has committed for 8 s. It does so only if enough followers answer to make a majority with it, and none of those awaits a snapshot. One that does is ignored if the other followers are a majority.

**Test.** `SuccessionTest.aLeaderWhoseEntriesAreLostStepsDown`, which fails without the fix. On real nodes commits resumed after 9 s, in two tries of two. The store's stall did not show again.

**Cost.** If the disks of the followers that run all hang for 8 s, there is an election, and open transactions roll back.

**Tried to break it.** The first fix went by the slower follower, so pausing one for 8.7 s made a healthy leader step down, three times of three. It now goes by the commit index. `aLeaderThatStillReachesAMajorityStays` fails without that.
A later check under load found that the leader stayed if one follower heard no heartbeats either, since that one did not count as caught up. It now counts unless it needs a snapshot, and the first test has that case too.
The leader then still stayed if it could not reach one follower at all, since it wanted a majority of answers without its own. `itStepsDownBesideAFollowerThatItCannotAsk` shows that.
On real nodes commits then resumed after 11 s, in one try. No tester has tried this last change.
That change let one follower that awaited a snapshot keep such a leader in place among five voters, as a model found by reading it. `itStepsDownBesideAFollowerThatAwaitsASnapshotIfTheOthersAreAMajority` shows that.

**A new tester (a model) tried the code at `8cc60f23`.** With three ways of losing the source leader's packets, another led and commits resumed in 11 to 12 s; with one follower dead and the other choked or paused, 2 to 3 s after the fault ended. None of 13,833 confirmed commits was lost or doubled. The same faults on the store lost none of 59,030, but the same member led after each, so its stepping down was not shown. Five voters and snapshots were not tried.

**A new tester (a model) tried `8d98e9e4`.** Only read; saw no fault. No existing test changed.

**It often won again.** The first test failed once in a full run at `6cbd1e8f`, which left no log. In 72 runs with logs, the member that stepped down won the next election in about half, and up to five times in a row. That is the likely cause.
It now asks the follower with the longest log to stand at once, and in 72 more runs it never won again. The test is unchanged. Ratis refuses that call if the follower has no entry of the current term, so the election is then left to chance as before.
