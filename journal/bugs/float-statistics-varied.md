# Two readings of a statistic of floats differed

**Found by** an independent tester (a model), who tried what the manual and the journal admitted.

**How it showed.** The group with the greatest `stddev` was not found by `s = (SELECT max(s) …)` in half the runs or more.

**Cause.** Beyond 1,000 rows, pieces of each value and product were summed as doubles, in the order of the threads.

**Fix.** Values, rounded products and their rounding errors are summed exactly, as `sum` is. Both executors, and queries that are spread, take the same terms.

**Test.** `ExactFloatSumsTest.aStatisticEqualsItselfWhateverTheOrderOfItsRows`.

**The companion** had [the same fault](companion-sums-varied.md).

**Cost.** DuckDB keeps 18 sums for `stddev` in place of 8, and 48 for `corr` in place of 20. Squares above 9e18, and errors below 4e-22, go to its integers of any length. Java makes two more checked additions for each term. The time was not measured.
