# A writer misses its own write before capture reaches a restored database

**Found by** a model, and listed as a known issue. `current_position()`, which the manual tells writers to use, fails on a server that capture has not yet seen.

**How it shows.** A client writes to the restored server, and gives its log address to `tidewater.min_position`. The read answers at once, without that write.
A run on a cluster showed a second form: `applied` did the same after capture had connected, and even after the new copy, until apply had passed it.

**Cause.** The lost history had passed that address, and only capture can tell the two histories apart. `applied` went by its own attributes, which knew nothing of the restore.

**Fix of the second form.** A number below 2^51 counts as reached only if no announced or finished new copy lies between the snapshot and the metalog's head. So after a lost slot, `applied` waits for the new copy as `live` does.

| built for the first form | why it was not kept |
|---|---|
| Wait for a fresh proof each time. | It closed every case. But a read with a position that the mirror had long passed took 1.7 to 2.2 s in place of 0.1 to 0.4 s, and none could answer in an outage. |
| Wait once capture has been silent for 30 s. | It left a quick restore wrong. An independent tester (a model) then showed that a plain outage of PostgreSQL hung every read with an old position, also one from `current_position()`. |

**Not built.** If positions were always shifted, only true log addresses would need to wait. But positions would then never be LSNs, which released programs may rely on.

**Tests.** `LogAddressTest.appliedWaitsUntilItHasTheNewCopy` failed before. `RestoredBucketIT.aWriterWaitsUntilCaptureReachesARestoredDatabase` is marked as expected to fail.

**The cases that left `LogAddressTest`** with the second attempt were judged by a model that did not remove them. The one that asked for a wait after 30 s of silence was wrong: it was a plain outage, in which reads must go on.
The three for the built-in source, a shifted position and a session without the store still held, and are back. The first two now also fail if `applied` waits for a new copy.

**Later: closed.** The first row of the table is back, but only for numbers that can be log addresses: multiples of 8 below 2^51. `current_position()` adds one while there is no shift, so it never returns such a number, and neither waits for a proof nor hangs in an outage. On an idle database it waits for capture's next tick, a second at most.
Subtracting one would have saved that second, but `as_of` that number would lack the last commit. Skipping the proof when the mirror had not yet reached the number would keep most reads quick, but capture may still hold unpublished commits of the lost history.
The test in `RestoredBucketIT` now passes, as does `LogAddressTest.aPlainAddressWaitsForCaptureToReachTheSource`.
