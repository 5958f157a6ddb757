# The catalog gives a partition its table's numbers of columns

**Found by** a model that compared the catalog with PostgreSQL's. **It is open.**

**How it shows.** `attnum` and `ordinal_position` differ for a partition that was attached with its columns in another order, or created after its table had dropped one. No rows are wrong, since reading the former by its name is refused.

**Cause.** Capture records only whether the order differs.

**Considered, and not built.** `partitions.sql` could list the numbers of those partitions in which they differ.

**Test.** `CompanionIT.aPartitionHasItsOwnNumbersOfColumns` is marked as expected to fail.
