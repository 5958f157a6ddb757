# Five ways of writing a migration published an excluded column

**Found by** an independent tester (a model), on exclusions under migrations.

**How it showed.** After `ALTER a TYPE text USING a || pw, DROP pw`, the mirror served the excluded `pw` inside `a`. So it did with a semicolon in a `$$` or `E''` string, with `SET EXPRESSION` through a function, and with a partition's own generated expression.

**Causes.** The text was matched only against columns that still existed. A `USING` was taken to end at the first semicolon outside plain strings. New expressions of generated columns were judged only by their dependencies.

**Fix.** An expression now ends only where that is certain, and otherwise runs to the end of the text. `SET EXPRESSION` is read as a `USING`. A column that the statement drops counts as hidden. A new partition's own expression withholds its column.

**Tests.** `AllowListTest.noWayOfWritingAnExpressionHidesThatItReadsAnExcludedColumn` and `aNewExpressionForAGeneratedColumnIsJudgedLikeAChangeOfType` fail without it.

**Tried to break it.** A second tester (a model) found four more forms: a partition with its own expression that was still empty when it was recorded, and comments that parted a column's name from `TYPE`. Such a partition now counts with or without rows, and beside any comment the catalog says which columns were filled. Both tests have them.

**Cost.** Folding a mirrored column into another, in one statement, withholds that one too. By then nothing says that the dropped one was mirrored.
That tester measured 20.6 s for 400 statements sent as one query, against 9.1 s on 0.5.0. A text that needs no change is now read only once, which was not timed.
