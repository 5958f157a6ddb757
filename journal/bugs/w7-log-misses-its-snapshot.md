# W7: a log that does not lead up to its snapshot was kept

**Found by** the search of 0.3.0, by models that read and ran it.

**How it showed.** A source node or store voter was killed just as a snapshot from its leader went into place, or had one bit flipped shortly below its snapshot's label.
It then refused every entry, through any number of restarts. If its old log was of another history and it later led, it gave a peer uncommitted entries in place of acknowledged ones.

**Cause.** Ratis renames the snapshot into place and only then closes and purges the log. At a start it keeps an open segment that ends early, and never compares terms.
`AppendOrder` dropped such a log only in a running process.

**Fix.** Before each run, `DiskRepair.dropLogThatMissesTheSnapshot` requires the log to hold the label's entry with the label's term, or to begin just after it with no earlier term.
Otherwise it drops the log, newest file first, so that a second kill leaves a disk that the same rule mends. Entries that begin exactly after the label stay, which mends a disk that 0.3.0 went on with.
A lone member has nobody to refill it, and needs `--accept-data-loss`.

**Tests.** `InterruptedSnapshotTest`. Two cases kill a real process (`DoomedMember`) whose log thread is held, and check that the snapshot is there and the log untouched. Two damage a record.
All four fail without the fix. The outside checks `killed-while-installing-a-snapshot` and `damaged-record-under-the-snapshot` hold.
No test builds a log that begins just after the label with an earlier term, or the disk that 0.3.0 went on with.

**Cost.** A start reads one or two segments, of up to 16 MB, once more. A peer that 0.3.0 already gave wrong entries is not found by this: `tidewater verify` shows it only while that peer leads.

**Tried to break it.** A wiped voter was killed four times while it caught up under writes, with a snapshot every 64 kB. It returned, and nothing was lost. Those kills were not aimed at the instant of the fault. Both outside checks hold.
