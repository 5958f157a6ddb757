# Attaching a partition counted as an exclusion

**Found by** an independent tester (a model), on [an earlier fix](exclusion-outlived-by-a-drop-or-cursor.md).

**How it showed.** With anything excluded, a migration dropped a column and attached some table. Readers of `applied`, open cursors and `tidewater.as_of` got `42501` for that column.

**Cause.** Every table that left the mirror counted as newly excluded, and an attached one leaves as a table of its own.

**Fix.** It does not count if another table now mirrors it with all its columns.

**Test.** `LastingExclusionsTest.anAttachCountsAsAnExclusionOnlyIfItWithholdsAColumn`.

**Unlogged tables** counted too. The notice now says that a table left for that reason. `LastingExclusionsTest.makingATableUnloggedIsNoExclusion` failed before.
