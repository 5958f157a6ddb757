# A set beside a constant null keeps its rows

**Found by** a model that was mending the code nearby.

**Open.** `SELECT generate_series(1, 3) + NULL` gives three nulls here. PostgreSQL folds a strict call with a constant null before it looks for sets, and gives one.
We found it while probing [W20](w20-aggregates-at-the-wrong-level.md).

**Cause.** `ExpressionWriter.isAlwaysNull` and `CallAnalyzer.keepingRows` keep every set. A fix must know which of PostgreSQL's functions are strict, which the function table does not record.

**Test.** `DifferentialTest.aSetInAnOperatorWithNullMakesOneRow`, marked as a known bug.
