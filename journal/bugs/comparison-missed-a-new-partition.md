# A comparison took a new partition for a difference

**Found by** `SeededTransactionsTest`, seed 8 under default settings on PostgreSQL 15.

**How it showed.** The audit reported that a partitioned table differed from the source, and had it copied again. Its rows were right.

**Cause.** A comparison takes its tables' descriptions, and then waits for open transactions to end. A partition that came meanwhile left the mirror's schema as it was. So the mirror's digest had that partition's rows, and the source's did not.

**Fix.** A table that has other partitions at the snapshot is compared in a later round.

**Test.** `HeldTableTest.aPartitionThatComesWhileAComparisonWaitsIsNoDifference`.
