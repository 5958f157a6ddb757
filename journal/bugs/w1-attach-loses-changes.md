# A table that lost its key and became a partition lost its changes

**Found by** the search of 0.3.0, by models that read and ran it.

**How it showed.** After the usual migration to a partitioned table, in one transaction, the old table's later changes never arrived, under "Healthy".

**Cause.** A description without a key was put off, in case the key came back, and was applied after the attach. That made the old table the partition's owner again, and dropping it removed the only entry. Row events without an owner were then dropped in silence.

**Fix.**

- Only the loss of the key is put off. The rest of the description is applied at once.
- `Catalog` keeps every table that lists a leaf, so removing one cannot orphan it.
- A row event or truncation with no single owner goes to `Strays`. Each table that lists the relation is copied again. If none does, PostgreSQL is asked for its root, and a mirrored root is copied again, from that very commit.

**Test.** `MigrationTest.aTableThatLosesItsKeyAndBecomesAPartition…` and `aRowOfAPartitionThatWasNeverAnnounced…`. Both failed on 15 and 18 without the fix.

**Cost.** One short connection for each relation that is published but not mirrored, whenever PostgreSQL sends its columns anew. PostgreSQL answers for the present, so a partition that was never announced and is gone before capture asks names no table.

**Tried to break it.** On a cluster, a table lost its key and was attached under writes, and two capture nodes were then paused in turn. In one process, on 15 and 18, trees of partitions were attached, detached, dropped and truncated around savepoints, streamed or not, and while capture was away. Rows were right each time, and so were the feeds, which only the second compared. The outside check holds.
