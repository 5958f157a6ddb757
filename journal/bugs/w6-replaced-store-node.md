# W6: a replaced store node's old process still counted as holding copies

**Found by** the search of 0.3.0, by models that read and ran it.

**How it showed.** `store-3` moved to another port and an empty folder while its old process ran. PUTs that the old process served listed its disk as `store-3`, so the new node never fetched them, under "Healthy".
Losing the other two disks then lost all of them. An old process that started again also put its address back into the namespace.

**Cause.** A holder was only a name. Consensus shut the old process out of votes, and nothing shut it out of bytes.

**Fix.** Each join is a numbered `Run`, and the namespace keeps the latest of each name.
- A node answers each copy with its run. `Put` carries those, and lists only holders whose run still has the name. With fewer than two left the PUT gets 503. `SetHolder` and heartbeats carry the run too.
- A node compares its disk with the namespace after each join. So whatever an earlier run listed is seen by that audit, and whatever it lists later is refused.
- `Tenure` decides when to join. A voter joins only while consensus admits it. Another node joins at its start, and later only once the name's holder is marked absent.
- A process that has lost the name still serves S3, from and to the other nodes, and reports it.

**Tests.** `ReplacedNodeTest` runs the old process in a JVM of its own, writes through it, kills it, and wipes the other two disks. Its second case is a node that is no voter. Both fail on the old store.
`NamespaceTest` has late and rival joins, and commands as 0.3.0 logged them. The outside check `replaced-store-node-keeps-its-name` holds.

**Costs.**
- Commands and snapshots have new fields, which 0.3.0 cannot read, so store nodes cannot be upgraded one at a time. Hiding the fields from old voters would have let old and new voters apply one entry differently.
- A PUT that is under way when a holder restarts may get 503.
- A voter that its group cannot admit, as on a full disk, serves no S3 requests. Its copies stay readable by the others.
- If the old process of a node that is no voter starts again, it takes the name. The new one takes it back `store.repair_after` after that process has gone.

**Tried to break it.** Two processes ran as one node that is no voter, and were killed and started in turn, once on a wiped folder, while PUTs went to every port. Then two voters lost their disks. All 5,097 acknowledged objects and 655 commits were there, and `verify` passed. The outside check holds.
