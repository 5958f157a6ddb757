# A lost file gave "snapshot too old"

**Found by** a tester (a model) who deleted objects of changes under traffic.

**How it showed.** A new read got `72000`, whose remedy is to start another. That failed in the same way.

**Cause.** Every missing file was taken for one that cleanup had removed.

**Fix.** After a miss the query node reads the head of the version log. If that version or an uncompacted batch names the object, the read gets `XX001`, "the store has lost a file".

**Test.** `MirrorFollowerTest.aMissingFileFailsTheReadEvenIfOnlyItsKeysAreNeeded` had expected `72000` for a file in use, and now expects `XX001`. A second case expects `72000` for a replaced file. The simulation counts `XX001` as a failure, so it checks for false alarms.

**Cost.** One look at the store for each miss.

**Shared scans need nothing more.** The process that scans a share follows no log, and takes a lost file for a replaced one. But neither it nor a peer sends its error: the node that was asked runs the share again, and judges the miss itself.
With two query nodes and three objects of changes deleted, all 32 shared scans and 16 others got `XX001` once the caches were empty, and the right answer before.

**Tried to break it.** Only by reading, and by 11,870 checked reads under faults with retention of 5 s, of which none got `XX001`. The changed test is as strict: it still demands a failure, and the new case keeps `72000` covered.
