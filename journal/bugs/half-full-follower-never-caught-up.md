# A half-full follower never caught up

**Found by** an independent tester (a model), on three-node faults of the built-in source.

**How it showed.** A follower whose disk was 57% used missed two snapshots. Each transfer then filled its disk and failed, and `status` said only that it had no leader.

**Cause.** The leader's snapshot was stored beside the follower's own rows, which were given up only afterwards.

**Fix.** The first chunk tells the snapshot's size. If that does not fit above the reserve, `status` says so, and the follower asks its leader for a fresh commit. It cannot take part in that, so a majority holds everything without it. It then drops its state, and starts again as an empty member does. The protocol is unchanged.

**Test.** `RecoveryTest.aLaggardWithoutRoomForTwoStatesDropsItsOwn`, in the consensus module.

**What stays.** State that was set aside in `consensus.discarded` is the operator's to delete. If it takes the room, `status` asks for space. With a second node down, the follower keeps its state and needs space too.
