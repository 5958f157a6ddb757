# 64 kB of the memory for statements stayed charged

**Found by** a run of the module tests, in which `SessionLimitsTest` never saw all memory given back. It did not repeat in two further runs.

**Cause,** by reading, and not shown to be that run's. When one of a search's threads fails, its `Work` ends at once, and what the others charge afterwards is never given back.

**Fix.** A charge to work that has ended is ignored.

**Test.** `SessionLimitsTest.aThreadThatOutlastsItsWorkLeavesNoCharge`.
