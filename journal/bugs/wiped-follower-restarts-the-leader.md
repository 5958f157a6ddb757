# A wiped follower's return restarted its leader

**Found by** a check of the promises (a model), with the recorder `fast` and the seed 130104.

**How it showed.** A store node started on an empty disk. A second later its leader logged "Log entry not found: index = 0" and restarted its replica. The store had no leader for about 2 s, and nothing was lost.

**Cause.** Ratis decides against a snapshot before it takes the lock under which it builds a request. A follower's answer can set the next index to 0 in between, and a purge can move the log's start at any time. `Transport.Sender` took any entry that it could not read for a damaged log.

**Fix.** If Ratis would by then send a snapshot, the sender skips that request, and its next round sends the snapshot. Any other entry that cannot be read still restarts the replica.

**Test.** `RecoveryTest.aLeaderThatIsAskedForAPurgedEntryDoesNotTakeItsLogForDamaged` builds a request from that state, under Ratis's lock. Without the fix it gets the same message.

**Cost.** None.

**A new tester (a model) tried the fix.** 7 wipes of store nodes under checked load (2 killed again while catching up): no "Log entry not found", no replica restarted, no wrong answer. The race was seen only once before, so this does not show that it was reached. No source node was wiped. Tests were only added.
