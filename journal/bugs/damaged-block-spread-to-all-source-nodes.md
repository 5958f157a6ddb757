# One damaged block spread to all source nodes

**Found by** an independent tester (a model), on three-node faults of the built-in source.

**How it showed.** One bit was flipped in a RocksDB file of the leader. Each follower in turn was down for long enough to need a snapshot. Afterwards all three had the damage, and discarded their state in turn whenever a read or a compaction met it.

**Cause.** Ratis's digests cover only the way between two nodes, and nothing else checked a snapshot at either end. A node also discarded a damaged snapshot on the mere ground that its group has other members.

**Fix.** `TransferCheck` verifies each file at both ends, and the last chunk waits for the result. A leader that finds damage stops, as it does after a read. A follower refuses the snapshot and keeps its own, which also covers a leader of 0.5.0. A damaged member discards its state only once a running peer's log reaches its snapshot. It stops before it asks, so the last of several damaged members keeps its copy. Store voters share all this. The protocol is unchanged.

**Rejected.** Verifying the whole snapshot after its last chunk: for a large source that takes minutes, in which the leader would take the follower for silent and purge the log that it needs.

**Test.** `DamagedSnapshotTest` and `SourceMachineTest`.

**Cost.** Each end reads each file once more, from memory. If the leader is damaged while a follower is behind, writes stop until one of them has the third node's snapshot. If no sound copy is left, the source stays stopped, though its other tables could be read.

**What stays.** Damage in rows that nothing reads, compacts or sends goes unnoticed, since the source has no scrubber.
