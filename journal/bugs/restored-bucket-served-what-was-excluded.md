# A restored bucket served what had since been excluded

**Found by** an independent tester (a model), on restores.

**How it showed.** For the whole new copy, users read an excluded column and table, at a position before one that they had seen.

**Cause.** Only capture knew that the bucket had gone back, and it published nothing until the copy was done.

**Fix.** Capture first publishes one commit that says so (`Superseded`). It knows from the nodes' folders, from its trace in the database, or from a slot that is past the bucket. A query node also compares the bucket with its own folder, which needs no capture. `RestoreGuard` then refuses all positions of that bucket, in `live`, `applied`, the past and Iceberg.

**Test.** `RestoredBucketIT`.

**Cost.** The mirror is closed for that copy. So it is if someone advances the slot while capture is down.

**Without a folder.** Such a node served the bucket until capture had started. It still has the cluster's file, so it now compares its exclusions with those that the bucket records, and refuses reads until capture's next commit. Making every new node wait for capture would have cost each replacement during an outage of PostgreSQL. `RestoredBucketIT.norByOneWithoutItsFolderWhileCaptureIsDown` covers it.

**What stays.** If the file went back too, nothing tells the bucket from a present one.
