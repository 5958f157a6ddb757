# Two readers of one correlated `WITH` query saw different rows

**Found by** a model that read `CommonTables` while tracing [another difference](correlated-with-over-a-shared-one.md).

**How it showed.** `(WITH w AS (SELECT * FROM t WHERE a = x.a ORDER BY b LIMIT 1) SELECT count(*) FROM w p JOIN w q USING (id))` gave 0 on a table of two million rows with ties in `b`.
So it went with `DISTINCT ON`, `row_number`, `last_value`, `string_agg` and sums of floats. Generated queries missed it, since their tables are small and their orders left no ties.

**Cause.** A `WITH` query that reads an outer row is written out at each use, and each copy chose among ties by the order of its threads. An uncorrelated `WITH` query that only such a copy read counted as read once, and was computed twice as well.
The input of a correlated `ROLLUP` is copied in the same way.

**Fix.** Within a copy, `Ties` orders limits, `DISTINCT ON`, windows and the aggregates that depend on order by its tables' keys and all that the step reads. What a copy reads at the head of the statement is materialized.
A `ROWS` frame with `EXCLUDE GROUP` or `TIES` gets `0A000` there, since more keys would change its peers.

**Tests.** `DifferentialTest.allWhoReadACorrelatedWithSeeTheSameRows`, whose eight forms all gave false before. Lines of `corpus/mended.sql` hold that a known order still comes first. The generator's `open_rows` compares such a query with itself.

**Cost.** These steps sort by more keys, and read all the columns that the `WITH` query selects. Their ordered aggregates hold a group's rows in memory.
Over 450,000 rows on a loaded machine, `sum` of floats took 1 s, `stddev` 3 to 4 s and `corr` 10 s, where 0.3.0 took 0.2 to 0.5 s. More rows can still get `53200`. Unsorted sums would let readers differ in the last digit, and so fail `v = (SELECT max(v) FROM w)`.

**Tried to break it.** A tester (a model) found that [a fallback lost its place](fallback-arm-was-sorted-by-value.md), and that `corr` got `53200` with a heap of 1 GB.
Each sum of a statistic's pieces now sorts only its own values, and that query is answered. A `MATERIALIZED` query is not sorted if its only reader is outside any further subquery.

**Rows that are alike** in all that a step reads still swapped places between two windows of different orders: a join of the two readers found from 2,587 to 160,713 of 375,000 rows.
Without primary keys such a copy is now refused, and so goes to the companion. `DifferentialTest.windowsThatCouldPairAlikeRowsOtherwiseInEachCopyAreRefused` tests it.
