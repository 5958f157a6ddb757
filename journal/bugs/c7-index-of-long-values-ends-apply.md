# C7: an index of long values ended apply, at every restart

**Found by** the search of 0.3.0, by models that read and ran it.

**How it showed.** Three ordinary queries made the mirror build a covering index over rows of 40 kB. Each apply node that took over ran out of memory.

**Cause.** A page took 1,024 entries at a time and ended by its compressed size, so it could decode to hundreds of megabytes. The sort read all its spilled runs at once, and nothing looked at a row group's size before decoding it.

**Fix.** Everything in a build is bounded in decoded bytes. A page ends at 256 kB of strings, a part at 1,024 pages, and a merge reads 32 runs at most. Files with large row groups are read one at a time, and not ahead of a compaction's commit.
A file with an entry over 256 kB, or with a row group past a third of a task's memory, is left uncovered, and queries scan it. Page headers tell the latter before anything is decoded. The sample that chooses an index has the same guard.

**Test.** `LongIndexEntriesTest`. Both cases fail on the old `IndexRunWriter` and `IndexBuilder`.

**Costs.** Such files gain nothing from the index. Runs by 0.3.0 that hold strings have pages of unknown size, so each is built again when it would first have been merged. Builds over wide rows are slower under heaps below about 1.6 GB.

The outside check `index-of-long-values-ends-apply` holds.

**Tried to break it.** Only the outside check was run again, and it holds.
