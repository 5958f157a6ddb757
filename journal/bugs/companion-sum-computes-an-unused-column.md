# A sum in the companion computed a column that it did not read

**Found by** an independent tester (a model), on the fix that made sums of floats steady over views. No release had it.

**How it showed.** `SELECT fmt(sum(cost)) AS per_kg` over a view with `UNION ALL` failed with the error of that view's own `per_kg`.

**Cause.** `ScanOrder.sorted` sorted a view's scan by every column whose name is a word of the statement, so that two scans of it agree.

**Fix.** A relation that is scanned once is sorted only by what that scan reads.

**Test.** The lines of `companion-scripts.sql` on `graded_drifts` and `graded_tides`. Both failed before.

**Still open** if the statement reads the view twice, or through a function or a temporary view. Leaving out the columns that can fail would let two sums differ again, and an error is the lesser harm. `CompanionIT.aSumOverAViewThatIsReadTwiceSkipsAnUnreadColumn` is marked as expected to fail.
