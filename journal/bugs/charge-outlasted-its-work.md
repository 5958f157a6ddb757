# 64 kB of the memory for statements stayed charged

**Found by** CI and a run of the module tests, in which `SessionLimitsTest` never saw all memory given back.

**Cause.** An earlier test's deeply nested value overflowed the stack between the charge to one account and that to [the whole which it had just become part of](uncounted-heap-ended-query-nodes.md).

**Fix.** `Work` first proves that the stack has room. That takes 1,000 empty calls for each change of the accounts, which is one in 64 kB at most.

**Failed try.** A search's threads can charge their `Work` after one of them has ended it. Those charges are now ignored, but they were not this leak.

**Tests.** `OverflowingWorkTest` and `SessionLimitsTest.aThreadThatOutlastsItsWorkLeavesNoCharge`.
