# A sum of floats is exact, and rounded once

**Problem.** `SELECT store FROM revenue WHERE total = (SELECT max(total) FROM revenue)` found no row in most runs over 900,000 rows, since each of DuckDB's two sums added in the order of its threads. Earlier fixes ordered the rows of a subquery that the translation repeats. They could not help two sums that the user wrote.

**Rule.** A sum whose order the query leaves open is the exact sum of its terms, rounded once. `avg` divides that.

| option | result |
|---|---|
| Sort each group, and add in turn | Order cannot show, but all rows are held, and no term can be taken away later. `sum(real)` collected its rows like this, and failed past 5M. |
| Binned sums (Demmel and Nguyen) | The same at every reading, but not exact. So a maintained total could not subtract a row, and would differ from a scan. Not built. |
| An aggregate in Java, through DuckDB's C API | About 280 bytes a group for the whole range of doubles. Not built: from memory of DuckDB's source, which was not checked, that API gives the callback one state where it expects many over a whole partition, and a mistake there ends the process. |
| Three integers, and a list of the values outside their range | Exact, but `sum(exp(-age))` puts most rows in the list. Dropped before it was run. |
| **Three integers, and two of any length** | Chosen. |

Each value is cut at 2^0 and 2^-62 into three 64-bit integers, which cover 2^-124 to 2^63, and DuckDB adds each in 128 bits. Bits outside that range go to two `BIGNUM` sums, which are slow for each row that needs them and take bounded memory. One more aggregate notes NaN, the infinities and minus zero. Java joins the parts (`ExactSum`) and rounds.

The five sums are integers, so partial sums from several nodes add up, and a row can be subtracted. To subtract NaN or an infinity, the note must become three counts.

**What stays PostgreSQL's to the bit.** Where its answer does not depend on its plan: a sum with `ORDER BY`, over ordered rows, over a frame, or of a constant. The first try made constants exact too, and two queries of the corpus caught that: PostgreSQL's `sum(0.1::real)` over 1,000 rows is always 99.89905. A volatile argument is summed as a double, since its pieces would come from different draws.

**Cost.** The query node's CPU for one query over 4M rows, scan included. One run each, side by side on a shared machine, so the figures are rough.

| query | 0.4.0 | now |
|---|---|---|
| `sum(double precision)` in 20 groups | 300 ms | 450 ms |
| `sum(real)` in 20 groups | 2,080 ms | 710 ms |
| 400,000 groups | 530 ms | 1,330 ms |
| Over a partition | 790 ms | 1,660 ms |
| All values below 2^-72 | 1,290 ms | 9,000 ms |
| About 500 rows | 4.0 ms | 6.7 ms |

The small query pays for planning six aggregates, which an executor in Java would not.

**Tests.** `ExactFloatSumsTest` compares 400 groups across the whole range of doubles with `BigDecimal`, as a grouping, a window and a correlated subquery.

## An independent try

A tester (a model) compared 312 queries with PostgreSQL 18: `sum` and `avg` of both types in cubes, windows, `FILTER`, `DISTINCT` and correlated subqueries, with NaN, infinities, minus zero and subnormals. Sums of 600,000 values over 80 powers of ten equalled Python's `math.fsum`. No answer was wrong.

**Left.** Millions of groups cost more than the table above suggests. One run each, at a load of 300: 6.6M groups took 19 s of CPU for 3 s in 0.4.0, and three sums in 2.4M groups 29 s for 4 s. With values beyond the three integers, 6.6M groups got `53200` under a heap of 2 GB.
