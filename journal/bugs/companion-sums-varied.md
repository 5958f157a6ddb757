# Two sums of the same floats differed in the companion

**Found by** the author (a model) of [the same fix for the mirror](float-statistics-varied.md), and then seen on a real cluster with 300,000 rows.

**How it showed.** `(SELECT sum(f) … WHERE id > 0) = (SELECT sum(f) … WHERE id > -1)` was false, and each run of `stddev` had other last digits.

**Cause.** PostgreSQL rounds after each row, and a large scan delivers its rows as its threads finish.

**Fix.** If a statement, or a function or view that it uses, calls `sum`, `avg` or a statistic, `ScanOrder` sorts the scans that may feed it. It goes by the primary key, or else by the columns that are read.

**Tests.** The line of `companion-scripts.sql` on `tides` wants the source's digits. `CompanionIT.twoReadingsOfASumOfFloatsAgree` reads a view, which [was mended later](companion-sums-still-disagree.md).

**Cost.** Such a scan is sorted whole before its first row, even under a `LIMIT`, and even if only integers are added.

**Not chosen.** Replacing the companion's aggregates by exact ones would change ordered sums and running totals, which must be PostgreSQL's to the bit.
