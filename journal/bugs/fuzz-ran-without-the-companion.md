# `FuzzIT` ran without the companion

**Found by** a model that looked for tests which had been eased after a failure.

**Cause.** At seed 9029 the companion's `avg` of intervals overflows, and the source's does not. The rows come in another order, and so does the running sum.

**Fix.** The campaign runs without the companion, as it did, and then asks each query that got no equal rows again with the companion on.
The judge excuses an overflow only in a query that the mirror had refused and that has `sum` or `avg`, and only if PostgreSQL raises it too on the rows in the order of their key, which is [the companion's](companion-sums-varied.md).

**Tried first.** One run with the companion on. Its retry of a failed statement then hid errors of the dialect, and the excuse held for any query.

**The time limit** was then doubled, for both passes together. A model that did not write that judged it an easing, since the first pass could take nearly twice as long.
The annotation also overrode the limit that `scripts/fuzz` lifts. Each pass is now a test of its own, under the usual limit.

**Test.** `FuzzIT`, with the same seeds, and `JudgeTest.onlyASumInTheCompanionMayOverflowInTheOrderOfTheKey`.
