# Capture misread the descriptions that 0.3.0 wrote

**Found by** the model that [checked the promises](../promise-checks.md).

**How it showed.** The independent check upgraded running clusters of 0.3.0. With a partitioned table, the new capture failed at every start, on an unknown field. And an enum label that was renamed between the old capture's stop and the new one's start stayed old for good.

**Cause.** The work that followed 0.3.0 renamed a partition's `column` to a list, with no migration. It also mends a renamed label in the columns that a description names, and the triggers of 0.3.0 name none.

**Fix.** The old field is read as a list of one. A description whose spellings changed, and which names no column for any, takes a new copy, as it did in 0.3.0.

**Test.** `ReleasedDescriptionTest`, on a description in the form that 0.3.0 printed.

**Cost.** None after the upgrade.

**Tried to break it.** Clusters of 0.3.0 on 15 and 18 were stopped. A partition was dropped, a column added and, on 15, a label renamed, and then they were upgraded. Rows were right, also after further renames. Columns had their `modifier` at the first look, and their `domain` when that was looked at, in tables with and without a key. On 18 that took no copy.
