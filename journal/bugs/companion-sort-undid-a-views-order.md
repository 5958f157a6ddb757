# The companion's sort undid a view's order

**Found by** an independent tester (a model), on recent fixes.

**How it showed.** If a statement in the companion called `sum` or `avg` anywhere, `LIMIT 10` of an ordered view took the wrong ten rows.

**Cause.** [The fix for sums of floats](companion-sums-varied.md) sorted every scan, even that of a view with its own `ORDER BY`.

**Fix.** A view's scan is never sorted. Its order can also come from another view, a function or a union's arms, so its text does not tell.

**Cost.** Sums of floats over a view varied from run to run again, until [the sort came to follow the view's order](companion-sums-still-disagree.md).

**Test.** The line of `companion-scripts.sql` on `highest_tides`.
