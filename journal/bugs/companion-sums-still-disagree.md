# Sums of floats over views and tables without a key disagreed in the companion

**Found by** an independent tester (a model), on recent fixes.

**How it showed.** A join of two groupings on their sums of floats lost rows.

**Causes.** `ScanOrder` sorted a table with no key by the columns that each scan read, so two scans got two orders. [A view was not sorted](companion-sort-undid-a-views-order.md).

**Fix.** All scans of a statement sort by the columns that it names. A view's scan asks the dialect to put first all that it knows of the rows' order: the view's own, a union's arms, or the primary keys behind it (`Input.steadyOrder`).

**Tests.** The lines of `companion-scripts.sql` on `drifts` and `low_tides`, and `CompanionIT.twoReadingsOfASumOfFloatsAgree`.

**Cost.** A view's scan is now sorted too, if the statement adds anything up.

**Not chosen.** Sorting by all columns would compute those of a view that the statement never uses, and meet their errors. So a column that is added only under an alias from a list may still come in two orders.

**What stays.** The companion rounds after each row and the mirror once, so the two can differ. An exact sum in the companion would need a compiled function, and would no longer have the source's digits. `CompanionIT.aSumOfFloatsIsTheMirrorsOwn` is marked as expected to fail.
