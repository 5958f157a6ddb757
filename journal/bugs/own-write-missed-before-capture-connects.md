# A writer misses its own write before capture reaches a restored database

**Found by** a model, and listed as a known issue. **It is open for the first 30 s** of capture's silence, for plain log addresses. `current_position()`, which the manual tells writers to use, fails on a server that capture has not yet seen.

**How it shows.** A client writes to the restored server, and gives its log address to `tidewater.min_position`. The read answers at once, without that write.
A run on a cluster showed a second form: `applied` did the same after capture had connected, and even after the new copy, until apply had passed it.

**Cause.** The lost history had passed that address, and only capture can tell the two histories apart. `applied` went by its own attributes, which knew nothing of the restore.

**Fix.** A number below 2^51 counts as reached only if PostgreSQL has answered capture since 30 s before it was named, and no announced or finished new copy lies between the snapshot and the metalog's head. Otherwise the read waits.

**Built, and not kept: no allowance at all.** It closed every case on the cluster. But a read with a position that the mirror had long passed took 1.7 to 2.2 s in place of 0.1 to 0.4 s, and one of a fresh write about a second more, on a busy machine with an idle source.
A portal that sets a user's last position on each request would pay that always. 30 s is the promised freshness, so the allowance costs nothing while the mirror keeps that.

**Not built.** If positions were always shifted, only true log addresses would need to wait, and they could do without the allowance. But positions would then never be LSNs.

**Cost.** Until its first skip, a mirror's own positions look like log addresses. So after 30 s without PostgreSQL, capture or the store, a session that sets an old position waits, though the answer would be right. Sessions that set it earlier go on, as do those with `read_when_cut_off` if the store is away.
After a lost slot, `applied` waits in the same way until it has the new copy.

**Tests.** `LogAddressTest`. `RestoredBucketIT.aWriterWaitsUntilCaptureReachesARestoredDatabase` restores within seconds, and is still expected to fail. A setting that follows the first query of a `REPEATABLE READ` block is compared with that block's snapshot alone, and has no test.
