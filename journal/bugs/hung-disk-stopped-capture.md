# A hung disk under capture stopped the mirror, and nothing named it

**Found by** an independent tester (a model), on the operator's faults, with `fsfreeze`.

**How it showed.** All tables stood still, and the second capture node never took over. `/status` hung, on apply and query nodes too.

**Cause.** Each publication wrote the highest position to a file, under a lock that the metrics needed. Another thread went on renewing the lease.

**Fix.** That file is written in the background, and only one call waits for it, for a second. Each node touches its folder every 2 s, and names a disk that has not answered for 15 s. Capture then offers its lease, since a table's index may need that disk.

**Not built.** The probe does not sync, since that would flush the caches' writes all the time. So it misses a disk that takes writes and never completes a sync.

**Test.** `HungDiskTest`. The handover has no test in CI, since freezing a disk needs root and a loop device.
