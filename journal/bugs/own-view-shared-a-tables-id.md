# A grant of an own view opened a table

**Found by** an independent tester (a model), on failovers.

**How it showed.** After a new copy of everything, a user who was granted views of the mirror's own read tables of the source, and the reverse.

**Cause.** A new copy raises capture's next id above every granted one, and that included the ids of own views. Both counters then ran through one range.

**Fix.** That range is left out, and a counter inside it jumps past it. Query nodes part ids that are already shared: the own view gets a new one, and a grant that could mean either ends, with a warning in the log.

**Test.** `StoreRepairTest.aLostCatalogCostsACopyAndNeitherGrantsNorExclusions`, and `SharedIdsTest` for the parting.

**Cost.** Such grants must be given again. [Tables that had left](grant-of-a-departed-table.md) needed a wider rule.
