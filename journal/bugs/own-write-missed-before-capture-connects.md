# A writer misses its own write before capture reaches a restored database

**Found by** a model, and listed as a known issue. **It is open** for plain log addresses. `current_position()`, which the manual tells writers to use, fails on a server that capture has not yet seen.

**How it shows.** A client writes to the restored server, and gives its log address to `tidewater.min_position`. The read answers at once, without that write.

**Cause.** The lost history had passed that address, and only capture can tell the two histories apart.

**Weighed, and not built.** A query node sees only a number that it has passed, and a silent capture. So it does for a client that keeps its last write's position through an outage of PostgreSQL, and whose answer is right.
Waiting while capture is silent would stop all such clients for every outage, and still miss a quick restore. Waiting for a fresh proof every time would add seconds to each read of one's own write.

**Test.** `RestoredBucketIT.aWriterWaitsUntilCaptureReachesARestoredDatabase` is marked as expected to fail.
