# A cut-off read ahead of a member that was founded unnoticed

**Found by** a tester (a model) who read the fix of [S12](s12-reads-wait-for-a-dead-member.md), which leaves the seats empty more often.

**How it showed.** In a test, not on a cluster. A node had last seen no members. Another then founded a membership, and the store went away. The first node's read with `read_when_cut_off` was ahead of the founder's next read.

**Cause.** With no members in sight, such a read took the node's newest snapshot, which it may have fetched after the founder had read the heads.

**Fix.** It takes what the node held before its last look at the store that found no members. Any later founder begins at or after that.

**Tests.** `AgreedReadsTest.aCutOffReadIsNotAheadOfAMemberThatWasFoundedUnnoticed` fails without the fix. `withNoMembersACutOffReadHasWhatTheNodeHeldAtItsLastLook` shows that such reads still advance.

**Cost.** While there are no members, such a read can be up to 2 s older than before.

**Tried to break it.** In [the runs of S12](s12-reads-wait-for-a-dead-member.md), no later read was behind any of 53,904 answers with `read_when_cut_off`, and none went back on its connection. Some faults paused the store while the nodes were split. Whether one hit this very window is not known.
