# Object bytes bypass the group

Through Raft, every byte would be written twice on every voter, and a hundred nodes would store no more than five. So the group holds only
names, and three problems follow: where bytes go, when they may be deleted, and how copies move.

**Placement** is rendezvous hashing over the active nodes, and the namespace lists the nodes that really hold each object. Hashing alone would
make reads guess during a rebalance, and lists alone need a planner that scans. With both, each voter derives a queue of moves for each node, and
a new node takes only its share (`NamespaceTest` checks this, and a spread within 7% on 24 nodes). Rebuilding those queues at each change of members took 3 s of
CPU for 300,000 objects, with all reads waiting. Touching only the objects whose homes change takes 0.4 s.

**Uploads pass through a local file.** Buffering in memory bounds the object's size by the heap. Streaming to three nodes at once ties the client to the
slowest. From a file, each node takes the bytes at its own pace, and a slow one is simply not waited for. The price is that copying starts after
the last byte arrives. Under the `s3` profile that is hidden: the median 4 MiB put took 105 to 130 ms, of which 100 ms is the injected delay. We built only this one.

**Bytes die by generation, not by age.** A file without a name may belong to an upload that is about to commit. Registering each upload first would
double the log entries. Instead an upload carries the generation in which it began, the leader starts a new one each minute, and a commit five
generations late is refused. The group remembers outcomes for that long, which also makes a resent commit harmless. A clock decides only how soon.

**A node changes only its own entry among the holders,** on condition of the object's revision. It lists a copy after syncing it, and deletes one after
all three homes have just read theirs and its own unlisting has committed. So no two nodes can each rely on the other's copy.

[Scaling the store](store-scaling.md) has the curves.

## Faults

- After a power loss of all three nodes nothing was lost, but requests waited 30 s, and the group went through five elections. The clients
  had made 21,000 retries, against cold JVMs on two cores that were also trying to elect. A node now opens its S3 port only once the namespace answers.
  That was not measured again on separate machines. On one overloaded machine a restart of all three then needed one election, and 4 s once the JVMs were up.
- A test in which each of three copies is damaged in a different block needs reads to fall back from pieces to single blocks. The first version
  asked each node for a whole piece, and would have called such an object lost.

## A silent node stalled its peers

`StoreRecoveryTest`'s case with a silent node failed once in a full test run. Run 240 times, 20 at once, its first half failed 22 times, and many more runs took 20 s. There were two causes.

- An upload chose its nodes once. A node that had just started and knew only one peer, the silent one, waited 20 s for it, and its own copy then lay unnamed for five minutes. An upload now asks for the members again
  when it runs out of them, and one that fails discards its copies.
- Before it drops a spare copy, a node has the homes prove theirs. It gave the silent one 20 s for every four objects, and repaired nothing meanwhile. It now waits 2 s and an allowance for the object's size, once.

After both, none of 240 failed or took over 10 s. We had first blamed the sweep, which took 64 s to go round however few files there were. It was not the cause, but small shards now share a step.

## A new node placed uploads by too few peers

`aLargeUploadKeepsACopyOnTheNodeThatReceivesIt` once kept 19 of 24 uploads on their node, where it wants 20. Chance loses one in 4,096.
A node serves as soon as it knows two members, and learns of the others at its next heartbeat. In three starts of ten, the receiving node knew only three, four or five of the six at the first upload. No peer ever looked unwell.
An id that is drawn among three belongs elsewhere half of the time, and its copy rightly moves. Those runs lost one upload at most. Five take a later heartbeat or faster uploads, which we did not reproduce.

So the test began before the store had formed. Its receiving node now joins last, and the limit is the same.
