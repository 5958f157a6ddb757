# Spark found 99.60 equal to 100

**Found by** an independent tester (a model), comparing Spark's answers with PostgreSQL's.

**How it showed.** `paid < due` missed rows if both were plain `numeric`. `coalesce`, `UNION` and `+` rounded.

**Cause.** Such a column was served as `decimal(38, s)`. Two of those with different scales have no common type, and Spark then rounds.

**Fix.** The type has 18 digits, or four more than the values need.

**The first try** had no spare digit. A second tester (a model) found that PyIceberg then failed on `amount < 1000`, if no value was that large.

**Test.** `ServedFilesTest.aPlainNumericLeavesRoomForProductsAndConstants`.

**Limit.** Spark still rounds a result that needs over 38 digits, and columns that the source itself declares so wide.
It casts a default of `lag` to its column's type too. Both happen in Spark's own arithmetic, on exact values, and the catalog sees no query. Only serving no column as a `decimal` would end them.

**So it is a requirement on the engine.** Spark 4.1 was tried on seven expressions of 38 digits. With its defaults, five were rounded silently. With `allowPrecisionLoss=false` and `retainFractionDigitsOnTruncate=true`, four were exact, two failed with an error, and a product with 40 decimals was still rounded. The manual's command has both settings.
