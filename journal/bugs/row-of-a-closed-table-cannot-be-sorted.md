# A column cannot be sorted if its type is the row of a closed table

**Found by** a model, and listed as a known issue. **It is open,** and no fix has been tried.

**How it shows.** `ORDER BY` such a column gives `22P02`.

**Cause.** It has not been traced.

**Test.** `SourceRolesIT.aColumnSortsThoughItsTypeIsTheRowOfAClosedTable` is marked as expected to fail.
