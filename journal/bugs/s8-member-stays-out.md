# S8: a member stayed out of its group for good

**Found by** the search of 0.3.0, by models that read and ran it.

**A lone node that started on a full disk.** Its first election could not store the term. Ratis logged that and ended the election's thread, and the member stayed a candidate.
`RatisThreads` now fails the run of a candidate that has no election thread at 100 looks in a row, about 2 s, so the replica starts again until there is room.
A first try timed those 2 s, and restarted a member in a recorded run on a busy machine, probably because its start had taken that long.
`RecoveryTest.aLoneMemberWhoseElectionFailedStandsAgain` fails without that, and the outside check `lone-node-starts-on-a-full-disk` holds. It knows the thread by Ratis's name for it.

**A new group's first leader**, deposed before anyone had its entry 0, took a heartbeat that names no previous entry for proof that its own entry 0 was committed, and could then never replace it.
`Transport` now lets such a request vouch only for the entries that it carries. `FirstEntryTest` fails without that.

**Tried to break it.** Store tests on one busy core restarted a candidate once, and that was after a failed test had deleted folders under running nodes. The outside check holds. No other full disk was tried.
