# P11: an index made by command vanished with a new copy

**Found by** the search of 0.3.0, by models that read and ran it.

**How it showed.** After `index create` and a migration that copied the table again, `tidewater.indexes` was empty.

**Cause.** Indexes belong to a table's id, which each copy changes. A column that gets an unrelated type changes its id too, and took its index along.

**Fix.** `CommandedIndexes`. The entry that applies a new copy also defines the commanded indexes of the table with the same `first_id`.
An index on a retyped column is replaced under a new id, so that a build in progress cannot add runs of the old column to it.

**Test.** `IndexingTest.aCommandedIndexOutlastsNewCopiesAndNewTypesButNotItsTable`, which failed without the change to `Applier`.

**Costs.** None. A table that leaves the mirror and returns in a later round has no index, as the manual says.

The outside check `commanded-index-lost-by-new-copy` holds.

**Tried to break it.** The table still had its index after three new copies that lost files had caused, and restarts on empty folders. The outside check holds.
