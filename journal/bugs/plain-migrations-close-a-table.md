# Two plain migrations close a table

**Open.** Found by a model that compared the guide to migrations with the reference.

**How it shows.** The guide promises no interruption for a rename or a new column. Yet a table answers `55000` until it is copied again if it takes another table's name after a write in the same transaction, or with over 10M rows. So does one whose rows capture has indexed, when its columns change.

**Cause.** A table that takes over a name's feed must send it all its rows, which capture reads from the mirror only while they are committed and few. The index of a table's rows holds only for the same columns.

**Tried.** Nothing yet. No answer is wrong.

**Tests.** `OverlappingDdlTest.aTableThatIsWrittenAndThenTakesAnothersNameStaysOpen` and `SchemaPlannerTest.anIndexedTableTakesANewColumnWithoutACopy`, both expected to fail.
