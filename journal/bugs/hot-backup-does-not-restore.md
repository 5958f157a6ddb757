# A copy of the bucket that was made while nodes ran did not restore

**Found by** a tester (a model) of the operator's tools.

**How it showed.** The bucket was copied prefix by prefix under traffic, and put back later. Every read got `57P03`, and `status` named a slot that was missing or did not fit. Capture went on confirming the slot into a log that nobody could read. No answer was wrong.

**Cause.** Each prefix of such a copy is of another time. The version log may be ahead of the metalog, behind its floor, or name a checkpoint that is younger than the copy of `checkpoints/`. Capture looked only at the metalog's head, and wrote slots again that the tables had already taken in.

**Fix.** With PostgreSQL, capture asks `LogFit` before its first entry. If the same misfit shows twice, 5 s apart, `StoreRepair` writes a [foundation](../../docs/internals/format.md#foundations) and every table is copied again. Apply's `Refounder` follows with an empty state.
The second look keeps cleanup, or a committer that is about to replace a lost checkpoint, from causing that. New table ids lie past all that a grant names, since the users may be newer than the catalog.

**Tests.** `MisfitLogsTest` and `StoreRepairTest`, which fail with apply's and capture's part switched off. On a cluster with MinIO, copies were made under checked traffic and DDL: in key order, quickly and slowly, in reverse order, and without checkpoints and catalogs.
Each time `up` returned within 31 s of the start of `down`, no answer was wrong, and `verify` passed.

**Cost.** Capture loads the state once when it first takes the lease. Nothing is served from a foundation until all tables are copied. A checkpoint or an uncompacted batch that is lost in another way now leads to the same new copy, where a backup could have mended it.

**Left.** The built-in source has no new copy, so it needs a backup of one instant. A copy whose floor is past all entries of its log must be given up; that takes `floors/` copied longer than `tables.retention` after the log.

**Failed tries.** At first only the manual changed.

**Tried to break it.** With two nodes of each role, checked traffic, DDL and retention of 5 s, capture was killed and paused while the store or apply was paused. Seven such faults started no new copy.
Copies were restored in both orders, with apply paused, and with a kill at each of the repair's three steps. Checkpoints were also lost under running query nodes. No answer of SQL or PyIceberg was wrong, and exclusions held.
Two bugs showed: [feeds without a truncation](feed-of-a-forgotten-table.md), and [a gap that was never repaired](gap-in-the-metalog-never-repaired.md). With neither checkpoint nor catalog, Iceberg says that a table does not exist until all are copied.
