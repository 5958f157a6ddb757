# `72000` before the retention had passed

**Found by** the search of 0.3.0, by models that read and ran it.

**How it showed.** A block that had lasted 27 s of a 30 s retention got `72000`, on a node that had been paused just before it began (the outside check `snapshot-too-old-early`).

**Cause.** A read may begin on a version that was replaced up to half a retention ago, but files were deleted one retention after that replacement. The committer also counted a pause between dating an entry and sending it as time that readers had had.

**Fix.** Cleanup waits for the retention and that half, which both sides take from `Condemned.grace`. The committer stops the log's clock from the moment that it dates an entry.

**Tests.** `RacesTest.aReadThatBeginsOnAReplacedVersionHasTheWholeRetention`, and the simulation's ledger, which now demands the longer time for every deletion. Two tests in `RacesTest` wait for a file to go, and now wait for the grace too.
The committer's pause has no test, since the simulation pauses only at calls.

**Cost.** Replaced files stay 22.5 minutes by default, where they stayed 15.

**Failed try.** A grace of at most a minute kept less, but made reads wait for the store after a minute's outage.

**Tried to break it.** In [the runs of S12](s12-reads-wait-for-a-dead-member.md), 58 blocks read for up to 15 s of a 16 s retention, also on paused nodes. Six got `72000`, each only after 16 s. Four single reads got it too: one after 16 s, and three in a run with a pause of 26 s that did not time them.
The simulation's ledger is stricter. The two longer waits in `RacesTest` follow the new rule, and one still bounds the deletion within 5 s from both sides.
