# A restored bucket served what had since been excluded

**Found by** an independent tester (a model), on restores.

**How it showed.** For the whole new copy, users read an excluded column and table, at a position before one that they had seen.

**Cause.** Only capture knew that the bucket had gone back, and it published nothing until the copy was done.

**Fix.** Capture first publishes one commit that says so (`Superseded`). It knows from the nodes' folders, from its trace in the database, or from a slot that is past the bucket. A query node also compares the bucket with its own folder, which needs no capture. `RestoreGuard` then refuses all positions of that bucket, in `live`, `applied`, the past and Iceberg.

**Test.** `RestoredBucketIT`.

**Cost.** The mirror is closed for that copy. So it is if someone advances the slot while capture is down.

**What stays.** A query node without its folder cannot tell until capture has started.

**Expected to fail.** `RestoredBucketIT.norByOneWithoutItsFolderWhileCaptureIsDown`.
