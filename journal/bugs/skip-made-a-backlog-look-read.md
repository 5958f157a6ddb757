# After a skip of positions, a backlog looked as if it had been read

**Found by** an independent tester (a model), in one recorded run with two crashes of PostgreSQL and capture (seed 910104). Four direct tries did not repeat it.

**How it showed.** A read with `tidewater.min_position` lacked the client's own write. `max_staleness` could pass wrongly too.

**Cause.** Capture notes up to which position the source has acknowledged commits. After the crash it skipped positions, so its first commit lay beyond every such note, and counted as proof that the whole backlog had arrived. It takes a note between the client's `SET` and the crash. The cause was read from that run's times, and the run was not repeated.

**Fix.** `ProvenAges` compares a note with a position by the same rule as an own write, which knows the skips.

**Test.** `SkippedProofsTest`.
