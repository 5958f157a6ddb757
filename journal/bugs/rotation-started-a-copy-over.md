# Dropping or truncating a partition started its table's copy over

**Found by** reading the copy's code. A table whose partitions rotate faster than it is copied never opened.

**Cause.** The mirror had rows of that partition, and only an open or held table could delete them by its bounds.

**Fix.** The copy of a table with a key pauses, deletes those rows as a held table does, and goes on. Later changes wait on disk meanwhile.

**Still open.** The copy starts over if capture restarts during that deletion, if rows await large values, if the bounds cannot be followed, or during a new copy of everything. So it does without a key: that copy counts its old rows at one snapshot, which the lost partition would upset.

**Test.** `CopyTest.aCopyGoesOnWhilePartitionsThatItHasPassedAreDroppedOrTruncated`. `aKeylessCopyGoesOnWhenAPartitionIsDropped` is marked as a known bug.
