# The catalog gave a partition its table's numbers of columns

**Found by** a model that compared the catalog with PostgreSQL's.

**How it showed.** `attnum` and `ordinal_position` differed for a partition that was attached with its columns in another order, or created after its table had dropped one. No rows were wrong.

**Cause.** Capture recorded only whether the order differed.

**Fix.** Capture lists `PartitionNumbers` where they differ, as it does comments and foreign keys.

**Not chosen.** A further field in the table's description would show at the commit, but nodes of 0.5.0 could not read it, and existing tables would lack it.

**Cost.** One more look at the catalog, which takes at most a twentieth of that connection's time.

**Test.** `CompanionIT.aPartitionHasItsOwnNumbersOfColumns`.
