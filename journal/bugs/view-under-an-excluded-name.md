# A view under an excluded name was served

**Found by** a tester (a model) who read the same fix for tables.

**How it showed.** One transaction created a view while another renamed its schema to a name in `source.exclude_tables`. The view was served until capture restarted, and its text was in the bucket. The text of a view over a table in such a schema was stored too.

**Cause.** Capture gave the view its schema's new name and kept its definition. Only the source holds a name against the settings, and neither transaction saw both the view and the name.

**Fix.** A view that capture moves to another schema name loses its definition, and the source describes it again. So does one with inputs whose notice missed the rename of any schema. A text that commits after the rename is therefore never stored. The view's name and columns still are, for a moment.

**Test.** `ViewDescriptionTest.aViewThatARenameOfASchemaExcludesUnseenHasNoText`.

**Cost.** A view whose DDL overlaps the rename of a schema gets `55000` for some seconds.
