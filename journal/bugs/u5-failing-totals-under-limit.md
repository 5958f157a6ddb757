# U5: no test had a failing aggregate under LIMIT

**Found by** the search of 0.3.0, by models that read and ran it.

The random panels of `MaintainedDifferentialTest` draw no `LIMIT` over an aggregate that can fail, since PostgreSQL's outcome there depends on its plan.

`FailingTotalsTest` now has that pair, by scans and from shapes. It puts a division by zero into each of five groups in turn, and demands what every plan gives:
`22012` if that group is shown or decides the order, the right rows once the row is gone, and otherwise one of the two. It passed at once, so there was no bug behind the gap.

**Tried to break it.** Six totals that can divide by zero, under `LIMIT`, `LIMIT 0` and `OFFSET`, had PostgreSQL's outcome on a real cluster, by scans. The test was read and run again.
