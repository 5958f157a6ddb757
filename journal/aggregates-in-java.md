# Aggregates and windows in Java

## The problem

The analysis wrote aggregates as DuckDB needs them. A sum of floats was six sums over pieces of each value, a regression was twenty
sums and a list, a percentile was a sorted list, and a running total of floats was a common table joined to itself. An executor in
Java would have repeated all of that.

## What the plan keeps

The plan now has an `AggregateFunction` and a `WindowFrame`. `duckdb/AggregateLowering` composes what DuckDB lacks, inside the select
above the grouping as before, since other workarounds look for a select right above its grouping.

Some forms stay composed, because Java would do the same work anyway:

| form | as | why |
|---|---|---|
| `avg` and variances of exact numbers, `avg` of intervals | sums and a count | They share states with other calls, and shapes can keep them. |
| The JSON aggregates | `string_agg` of each row's text | The text is the cost. |
| A sum of a constant | a function of the count | No row is read. |
| Percentiles whose fraction differs by group, or whose array is no short constant | a sorted list | Rare. |

Bad fractions in a constant array take the list too. As single percentiles they failed even for no rows, which generated queries found.

## How each is computed

- **Sums** keep a long for each group, and a big number only after an overflow. Terms are counted by scale, so that subtracting the last
  term of a scale lowers the sum's.
- **Exact sums of floats** keep the rounded sum and the sum of its rounding errors, 16 bytes a group. An accumulator over all exponents
  would need about 270 bytes, which rules it out for groups of three rows. It was not built.
- **Statistics of floats** repeat the steps that DuckDB is given, so that both executors agree.
- **Percentiles** select, and `mode` counts by hashing.
- **Frames** only move forward. Counts and sums slide by subtraction. Bounds and bits keep the folds up to a parting place, in linear
  time. Floats start again when the frame's start moves, as in PostgreSQL.

## Cost

Thread CPU time on a busy machine, the best of eight rounds, without grouping the rows. Windows include their sort.
The first three columns are nanoseconds a row for 30,000 rows.

| | 1 group | 40 groups | 10,000 groups | ns for a call with 3 rows |
|---|---|---|---|---|
| `count(*)` | 0 | 0.4 | 0.7 | 69 |
| `sum(numeric(12,2))` | 1.3 | 1.7 | 6.7 | 158 |
| `sum(float8)` | 3.8 | 3.1 | 7.3 | 121 |
| `sum(interval)` | 2.9 | 2.8 | 9.3 | 108 |
| `max(bigint)` | 0.6 | 0.6 | 1.7 | 122 |
| `max(text)` | 20 | 14 | 16 | 83 |
| `count(DISTINCT bigint)` | 0.9 | 4.1 | 17 | 133 |
| `stddev(float8)` | 12 | 25 | 44 | 270 |
| `percentile_cont` | 5.5 | 7.2 | 17 | 145 |
| `mode` of text | 1.2 | 1.9 | 35 | 136 |
| `string_agg` | 16 | 17 | 19 | 153 |
| `row_number` | 18 | 17 | 35 | 336 |
| running `sum` | 40 | 50 | 73 | 804 |
| `max` over 100 preceding rows | 52 | 43 | 67 | 738 |
| `sum` over a whole partition | 2.3 | 2.7 | 6.1 | 180 |

A grouped sum loads a group and a value and changes two longs, about 1 ns. Counts, sums and bounds of numbers are within a few times
that. Statistics of small groups and windows pay for a sort. `max(text)` could rank a dictionary's entries once, and does not yet.
