# P3: DDL on a partition waited for its siblings

**Found by** the search of 0.3.0, by models that read and ran it.

**How it showed.** `ALTER TABLE` on one partition waited for another that was being rewritten, and blocked inserts meanwhile. Two such statements deadlocked.

**Cause.** `pg_partition_tree` locks every partition. `parts` called it, and under `REPEATABLE READ` so did `changed_since_snapshot`.

**Fix.** Both read `pg_inherits`. A partition that is newer than the snapshot is found among the transaction's locks if the statement touched it. Otherwise capture sees that the description lacks it, as it did before.

**Test.** `ApplicationWinsTest.ddlOnAPartitionDoesNotWaitForItsSiblings` failed before, on 15 and 18.

The outside check `partition-ddl-locks-siblings` holds.

**Tried to break it.** A tester (a model) ran 14 kinds of DDL on a partition while its sibling was locked, on 15 with the role demoted. Only [`SET LOGGED`](publishing-waits-for-partitions.md) waited.
