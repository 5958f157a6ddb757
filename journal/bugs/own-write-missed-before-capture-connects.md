# A writer misses its own write before capture reaches a restored database

**Found by** a model, and listed as a known issue. **It is open,** and no fix has been tried.

**How it shows.** A client writes to the restored server, and gives its log address to `tidewater.min_position`. The read answers at once, without that write.

**Cause.** The lost history had passed that address, and only capture can tell the two histories apart.

**Test.** `RestoredBucketIT.aWriterWaitsUntilCaptureReachesARestoredDatabase` is marked as expected to fail.
