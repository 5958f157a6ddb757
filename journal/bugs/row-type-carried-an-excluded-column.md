# A table's row type carried an excluded column into another table

**Found by** a model, as a lead, and repeated on a cluster.

**How it showed.** With `users.ssn` excluded, an audit table's column of type `users` showed `(1,secret)`.

**Cause.** Exclusions went by a column's own name and by what it is generated from, not by its type.

**Fix.** A column takes on the exclusions of any table whose rows its type is or holds, through arrays, domains, ranges and composites. It is withheld until it is allowed by its full name.

**The try to break it.** A tester (a model) got values through the row of a view, and through that of a table with a withheld column. Both count now. Any view does, since judging its inputs could lead back to the same column.

**Test.** `LastingExclusionsTest.aRowOfATableBringsNoExcludedValueIntoAnother`.

**Cost.** The whole column is withheld, since the mirror holds it as one text. An upgrade withholds such columns that were mirrored.
