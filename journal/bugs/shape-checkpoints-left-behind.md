# Old checkpoints of maintained queries could stay in the bucket

**Found by** a model that was mending the code nearby.

**How it showed.** By reading. `ShapeSweeper` looked at the first 1,000 keys once in each `tables.retention`, and deleted them at every second look. With more new checkpoints than that, the rest stayed, and with them totals of rows that had been deleted.

**Fix.** It lists them all. `ShapeSweeperTest` now has 1,500, and fails with the old limit.

**Tried to break it.** The sweeper was not run on a cluster, since only builds of over 50M rows are stored. A checkpoint that a restore leaves behind [gave a wrong total](checkpoint-of-a-lost-history.md).
