# Some sums of floats still disagree in the companion (open)

**Found by** an independent tester (a model), on recent fixes.

**How it shows.** A join of two groupings on their sums of floats loses rows, over a view or a table with no key.

**Causes.** `ScanOrder` sorts a table with no key by the columns that each scan reads, so two scans can get two orders. [A view is not sorted](companion-sort-undid-a-views-order.md).
Also, a query that fails in DuckDB gets the companion's sum, while Java gives the mirror's.

**Not tried.** Sorting by all readable columns should mend tables, but would read them all for any sum.

**Test.** `CompanionIT.twoReadingsOfASumOfFloatsAgree` reads a view, and is an intermittent `@KnownBug`. The other forms have none.
