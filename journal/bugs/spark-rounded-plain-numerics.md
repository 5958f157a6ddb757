# Spark found 99.60 equal to 100

**Found by** an independent tester (a model), comparing Spark's answers with PostgreSQL's.

**How it showed.** `paid < due` missed rows if both were plain `numeric`. `coalesce`, `UNION` and `+` rounded.

**Cause.** Such a column was served as `decimal(38, s)`. Two of those with different scales have no common type, and Spark then rounds.

**Fix.** The type has only the digits that the values need.

**Test.** `ServedFilesTest.aPlainNumericHasOnlyTheDigitsThatItsValuesNeed`.

**Limit.** Spark still rounds a result that needs over 38 digits, and columns that the source itself declares so wide.
