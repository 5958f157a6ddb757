# `ALL` of no values can pass a feed's gap

**Found by** an independent tester (a model), on the fix for `_position > ALL (subquery)`. [Such forms are now refused](feed-bounds-are-plain.md).

**How it showed.** `_position > ALL (ARRAY(…))` of no rows, and `(_position, _sequence) > ALL (subquery)` without rows, return the entries that are kept with no `72000`. 0.5.0 does the same.

**Cause.** Such a test is true for every entry, and has no least value. `LowerBounds` counts it as `> 0` only for one column against a subquery.

**Tried.** Nothing yet. It has no test.
