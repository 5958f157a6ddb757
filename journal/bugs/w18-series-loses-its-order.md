# W18: a series in FROM loses its order

**Found by** the search of 0.3.0, by models that read and ran it.

**How it showed.** The first gap in a series was some other gap, and `json_agg` put a chart's points out of order.

**Cause.** A series of integers streams from the engine's own function, and that path did not record a `Sequence`, as `unnest` does. Any join or correlated subquery then mixed the rows.
`VALUES` had the same fault.

**Fix.** A series is ordered by its value, in the direction of its step, and `VALUES` by a hidden row number. A series that meets no join or subquery is not sorted, so it still streams.

**Test.** `DifferentialTest.whatWasOnceWrongStaysMended`, over `corpus/mended.sql`.

**Cost.** A `LIMIT` without `ORDER BY` over a join that starts with a series or `VALUES` now waits for all rows of the join.

**Runs.** The code before these fixes failed 54 queries of `mended.sql` as it then stood, three of them only because the fix of W17 was turned off. The outside check `sql-answers` went from 8 to 45 of 45.

**Tried to break it.** Descending, lateral and date series, `VALUES`, `unnest` and a recursion, through `WITH`, views, anti-joins and outer joins, kept PostgreSQL's order. The arms of a `UNION ALL` did not, under `array_agg` or beside a correlated subquery. That is no bug: with default settings, PostgreSQL 15 gave the arms of a union of two tables of 300,000 rows and a constant in the order second, third, first. The manual now says so.
