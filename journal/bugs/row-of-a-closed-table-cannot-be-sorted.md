# A column cannot be sorted if its type is the row of a closed table

**Found by** a model, and listed as a known issue. **It is open,** and no fix has been tried.

**How it shows.** `ORDER BY` such a column gives `0A000`. It gave `22P02` at first.

**Cause.** By reading: the companion has only [an empty stand-in](companion-emptied-a-closed-tables-row.md) for that type, and now declines it.

**Test.** `SourceRolesIT.aColumnSortsThoughItsTypeIsTheRowOfAClosedTable` is marked as expected to fail. Its mark names the new error. A model that did not write that change judged it sound: the test still asks for the sorted rows.
