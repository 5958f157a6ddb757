# W24: a deleted row stays in a maintained total

**Found by** the search of 0.3.0, by models that read and ran it.

**How it showed.** A row that held the least `bigint` was deleted. It stayed in a maintained count and sum, and another row's division by zero was no longer raised.

**Cause.** A shape files each row for which an expression fails in a group of its own, and looks for it there when the row goes. So failing must be a property of the row.
It was not, in two ways:

1. Taking a row away negated its values inside the step that decides whether it fails, and the least `bigint` has no negative.
2. Any exception counted as the row's failure, also a regular expression's lack of stack, which depends on the thread and on what has been compiled.

**Fix.** The first had gone before this work began: values are now negated as they are filed, and an overflow there drops the shape.
For the second, `Computed` marks a row only for an error of class 22 (data exception), or a value that does not fit a total. Anything else ends the shape, and scans answer.
That also covers a stop and a lack of memory, which functions can now raise.

**Tests.** `ComputedTest`: two of its three cases failed with the old rule put back.
`MaintainedQueriesTest.aDeletedRowWithTheLeastBigint…` guards the first cause; it was never seen to fail, since that cause had gone.

The outside check `least-bigint-stays-in-total` holds.

**Cost.** A statement with one row that raises an error of another class, such as `54000`, gets no shape, where before only the runs that took this row were scanned.

**Tried to break it.** The outside check held again. Sums over amounts of ±2^62 that came and went were right, but few of them came from shapes. Errors of other classes were not tried.
