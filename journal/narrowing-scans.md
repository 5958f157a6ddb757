# Narrowing large scans before DuckDB sees them

## The problem

On TPC-H a warm node took as long as DuckDB over Parquet, though it decodes nothing. A profile and the routes gave four reasons.

- A range test cost 5 ns a row. Its loop was written without a branch, and the compiler seems to have put one back.
- A query that read 12M rows and kept few ran on one thread, in Java or the quick lane. So did finding a join's values.
- Estimates knew nothing of `LIKE`, of two columns compared, or of what a join had dropped. Values passed one way only, as sorted lists of at most 400,000.
- A join on `BETWEEN` tested pair by pair.

## What each change gained

TPC-H at scale 2 on 8 cores of a shared machine, as the geometric mean of our time over DuckDB's on Parquet. The engines took turns, and every answer was compared.
**Other work loaded the machine to between 20 and 170**, which favours whoever uses less processor time, so that column is the steadier one. No run on a quiet machine finished.

| after | wall | processor |
|---|---|---|
| The start | 1.10 | 0.84 |
| Loops without branches, several values to a word, and reused arrays for DuckDB's feed | 0.94 | 0.62 |
| Scans found whole, bitmaps both ways, early conditions, and all threads for a lone query | 0.73 | 0.55 |
| Early conditions no longer given up by a race, and products of decimals in 64 bits | 0.43 | 0.54 |

With a memory cache of 100 MB the wall ratio went from 1.61 to 0.91, but the processor's only from 1.19 to 1.10. The first of each pair leaves out query 1.
At scale 1 with an en_US database, the last release and this ran side by side on different cores: 0.95 and 0.73. Meanwhile 300 small joins a second had a p99 of 108 and 20 ms, in one run of 7 s.
Twenty-two queries on one wide table stayed at about 1.6, with the processor's ratio down from 1.56 to 1.39. Their time is DuckDB's own grouping, and exact sums of floats and quotients.

## The choices

| question | chosen | lost |
|---|---|---|
| How to use the cores | Find a filtered, cached scan's rows first, on all free threads, at one bit a row. The route then goes by what is left, and DuckDB gets true sizes. | Choosing the lane by rows read. Only reasoned: a search that keeps ten rows would pay for the worker and its planning. |
| When threads are free | When no two queries have met for a quarter of a second. Otherwise large scans are found only as before, on up to four threads. | A rate of queries, as spare threads used. One client's short queries in a row counted as dashboards. |
| Many join values | A bitmap for integers that lie close together, and a Bloom filter for all else. Neither needs a sort. A list stays where the other side is 64 times larger, since it rules out files and uses indexes. | A higher cap on lists, which are sorted on one thread. |
| Other conditions | A hint, which DuckDB tests again. A failure passes all rows, and a test that keeps most rows is soon tried only now and then. | An exact filter. It would have to be sent to peers, and to decide which errors show. |
| A sweep that is a join's side | Its found rows are copied, up to a sixteenth of the heap. | Fetching its row groups again, one at a time. |

An early condition is computed once for each value of a dictionary that a selected row has. The first version took all entries. One that only hidden rows have could then fail the test, which would leave another scan unnarrowed, and that can show.

Found rows' columns are now fetched in bulk. With S3's delay and small caches at scale 2 that showed no gain: 1.1 s before and after, over seven joins.

DuckDB's C API takes a scan's number of rows and no other statistic, so counts of distinct values cannot be passed. A join of many to many in a cycle can still be ordered badly.

## Points and ranges

DuckDB's join for two inequalities stays off (`engine-rewrites.md`). Instead a grid with cells of the ranges' mean length gives the join an equality, and its conditions are tested after that.
The grid ends at the thousandth quantiles, so that open ends and strays do not stretch it. 60,000 rows joined to 20,000 ranges took 9 s, and now take 0.1 to 0.2 s, where DuckDB's own join takes 0.03 to 0.09 s.
Levels of cells in powers of two would bear any skew, but repeat each point for every level, which an outer join cannot have. That was only reasoned.

## Decoding

Unpacking dictionary codes in pairs took them from 1.08 to about 0.5 ns a value. Deltas stay at 1.1 ns: pairs gained nothing (removed by the commit "Decode deltas one at a time again"), and nor did unpacking a block before adding it up.
NULLs are now read as bits and spread without a branch, which was not timed by itself. Strings without a dictionary are as they were.

## An independent try

A tester (a model) compared about 1,700 generated joins and 1,900 joins on ranges with PostgreSQL 15 and 18, under writes. They had outer and anti joins, null keys, keys of two types, shared `WITH` queries and infinite bounds.
Another 51 had conditions that fail on rows which a policy hides. No narrowing gave a wrong answer or showed a hidden row. Two kinds of query failed that 0.4.0 answers, and both are mended:

- An idle node gave DuckDB a query that only Java can answer, such as `q + 0 <> 0 AND total / q > 2`. Java now has its turn after such a failure.
- In an outer join that keeps its ranges, `WHERE` came after their bounds, and so no longer guarded a cast or a division.

What is left:

- A point or a bound that fails now does so even if the join's other side is empty.
- In Java, the `ON` of a left join does not guard a cast of the left side's column that the join compares. 0.4.0 fails there too.
- `NOT EXISTS` with a computed key over a `FULL JOIN`, both reading one `WITH`, took over 8 s for 170,000 rows, as in 0.4.0.
- No join had over 400,000 keys.
