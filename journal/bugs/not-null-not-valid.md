# Nulls were counted under `NOT NULL … NOT VALID`

**Found by** a tester (a model) of the clients.

**How it showed.** On PostgreSQL 18, after such a constraint was added to a column with nulls, a maintained `count(amount)` gave 300,000 for 200,000, until the node's spot check dropped it.

**Cause.** PostgreSQL sets `attnotnull` before the constraint is validated. The mirror believed it, and a maintained total takes the count of rows for that of a column which is never null.

**Fix.** A column is described as not null only once its constraint is valid.

**Test.** `MigrationTest.aColumnMayBeNullUntilItsConstraintIsValid`, which fails on 18 without the fix. The fix has no cost.

**Tried to break it.** On 18, a partitioned table got such a constraint, which was validated on one partition, then on all, then dropped and added again. `attnotnull` in the mirror was true only while it was valid on all, and single counts agreed.
