# A sum in the companion computes a column that it does not read

**Open. Found by** an independent tester (a model), on the fix that made sums of floats steady over views.

**How it shows.** `SELECT fmt(sum(cost)) AS per_kg` over a view with `UNION ALL` fails with the error of that view's own `per_kg`. 0.5.0 answers.

**Cause.** `ScanOrder.sorted` sorts a view's scan by every column whose name is a word of the statement.

**Why the fix stays.** Without it, two sums of the same rows silently differ. No narrower rule was tried.

**Test.** None. A first try in `CompanionIT`, with other functions and tables than the tester's, did not show it.
