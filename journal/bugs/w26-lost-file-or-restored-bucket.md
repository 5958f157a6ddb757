# W26: a lost file, or a bucket that went back, left a table unreadable under "Healthy"

**Found by** the search of 0.3.0, by models that read and ran it.

**Cause.** Nothing compared the bucket with what the logs name, and a failed read was only logged. Writers created their next slot without looking whether their last ones were still there.

**Fix.**
- Before each create, `Chain` looks for the two entries before it. If one is gone or replaced, and not below the floor, the writer waits and reports that the bucket has gone back. So no commit is confirmed beyond a hole,
  and the restart after a restore finds an unbroken log. Two are checked because an entry that was in flight can land just after the restore.
- `Inventory` lists one page of the bucket every 10 s and compares it with the state. A file counts as lost if the state named it before and after the listing, a read of it fails too,
  and an entry then proves that this committer is not fenced. The node reports it until it is back or no longer needed, and stores `lost/<table id>`, which outlasts restarts. Lost runs of indexes and keys are only removed.
- Capture looks for those markers every 5 s, and copies their tables again (`LostRows`).
- A round of apply that meets a lost file goes on to the batch that drops its table, if there is one.

**Tests.** `ChainTest.nobodyWritesPastTheHoleThatARestoreLeaves` and `LostFilesTest`. All but the case against false alarms fail with those parts switched off. `LostRowsTest` fails without capture's part. The outside checks `bucket-restored-under-running-nodes` and `lost-file-status-healthy` hold.

**Costs.** Two small GETs side by side before each entry of either log, so one more round trip in capture's latency. Four listings every 10 s.
A bucket of 100,000 objects is walked in 17 minutes. A file with wrong bytes of the right length is not found this way: reads of it fail, and the status does not say so. The built-in source has no new copy, so there the loss is only named.

**Tried to break it.** Under updates, all small files of the tables were deleted, and later the large ones cut in half. Each time the table was copied again and equalled PostgreSQL's. A whole restore under running nodes was named, and the runbook's steps mended it.
Two other losses were not mended: [changes before their merge](changes-lost-before-their-merge.md) and [capture's catalog](lost-catalog-object.md). Lost checkpoints were not tried.
Both outside checks hold, but `bucket-restored-under-running-nodes` only deletes, so it can leave the bucket without a catalog, and then holds because `status` is unhealthy. Its first run also showed that [`up` never gave up](up-waits-for-ever.md).
