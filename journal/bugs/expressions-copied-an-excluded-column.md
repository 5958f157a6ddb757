# Five ways of writing a migration published an excluded column

**Found by** an independent tester (a model), on exclusions under migrations.

**How it showed.** After `ALTER a TYPE text USING a || pw, DROP pw`, the mirror served the excluded `pw` inside `a`. So it did with a semicolon in a `$$` or `E''` string, with `SET EXPRESSION` through a function, and with a partition's own generated expression.

**Causes.** The text was matched only against columns that still existed. A `USING` was taken to end at the first semicolon outside plain strings. New expressions of generated columns were judged only by their dependencies.

**Fix.** An expression now ends only where that is certain, and otherwise runs to the end of the text. `SET EXPRESSION` is read as a `USING`. A column that the statement drops counts as hidden. A new partition's own expression withholds its column.

**Tests.** `AllowListTest.noWayOfWritingAnExpressionHidesThatItReadsAnExcludedColumn` and `aNewExpressionForAGeneratedColumnIsJudgedLikeAChangeOfType` fail without it.

**Cost.** Folding a mirrored column into another, in one statement, withholds that one too. By then nothing says that the dropped one was mirrored.
