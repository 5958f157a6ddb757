# `SharingTest`'s query that must spill sometimes fitted in memory

**Found by** the project's own tests.

**How it showed.** `aQueryLargerThanMemorySpills…` failed once on a busy machine: without a disk, its query of 5M distinct pairs was answered and not refused.

**Cause.** By reckoning, 5M pairs with their hashes take 120 MB before the hash table, and the lane has 150 MB. So it depends on how the threads share the work. That was not measured.

**Fix.** The test has 7M pairs, whose 168 MB cannot fit. It asserts the same.

**Tried to break it.** A second reader finds it as strict. The same query must still be answered with a disk and refused without one, and now spills more. The old size did not surely need the disk.
