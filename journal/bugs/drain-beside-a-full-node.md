# `store drain` did not end while another node was full

**Cause.** A copy could leave only once all three homes had the object, and a full home never does. Spare copies were made only for objects with fewer than three, and the draining node's counted.

**Fix.** It no longer counts. Once three active nodes hold an object, the leader tells the draining node to take them for the homes, and that node has them prove their copies before it lets go. Rounds follow each other after 3 s while a drain stands still.

**Test.** `StoreRecoveryTest.aNodeIsDrainedThoughAnotherIsFull`.

**Left.** A dead node is forgotten only once the homes are complete. That rule is in the replicated state machine, where nodes of two releases must agree.
