# Earlier positions showed what had since been excluded

**Found by** an independent tester (a model), on exclusions.

**How it showed.** `applied` and Iceberg served a newly excluded column while apply was behind. `as_of` served one that a rename had brought under an exclusion.

**Cause.** Only `as_of` asked, and only after a change of the settings.

**Fix.** Every read behind `live` asks `PresentTables`. That also closes a column which is listed as excluded, and a table which has left the mirror but not the source.

**Test.** `AsOfIT.whatHasSinceBeenExcludedStaysClosed`.

**Cost.** One lookup for each scan of a read behind `live`. [Two more ways](exclusion-outlived-by-a-drop-or-cursor.md) were closed later.
