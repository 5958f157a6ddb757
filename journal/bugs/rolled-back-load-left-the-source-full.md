# A rolled-back load left the source full

**Found by** an independent tester (a model), on three-node faults of the built-in source.

**How it showed.** Too large a transaction filled the disks and was rolled back. Writes then got `53000` on an empty database, until the nodes were restarted.

**Cause.** The log was purged only up to the snapshot before the last, and the next snapshot needed further writes, which were refused.

**Fix.** A member without room takes a snapshot as soon as that frees any log, and purges up to it.

**Test.** `RecoveryTest.aMemberWithoutRoomFreesItsLogWithoutFurtherEntries`, in the consensus module. On a real cluster, writes resumed within 2 s after each of six such loads in a row.

**Cost.** A follower that was briefly away while its leader was full needs a snapshot.

**What stays.** The rows that were rolled back take disk until RocksDB next compacts them.
