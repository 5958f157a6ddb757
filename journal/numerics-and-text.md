# Numerics and text in large queries

## The problem

A plain `numeric`, which Rails makes, and Prisma's `numeric(65,30)` are stored as text, and so is every quotient inside DuckDB. DuckDB called Java once for each function and row.
Each call made a string, parsed it into a `BigDecimal`, and printed its result for the next. JSON paths and regular expressions went the same way. On such columns a query could be slower than PostgreSQL.

All times are from `CallBenchmark`: one thread's CPU time for a whole grouping over DuckDB's own table, in ns a row. The machine's load was 15 to 60 on 32 cores, so they are good to about a third.
The roofline is the same grouping over a `numeric(15,2)`: 5 to 9 ns.

## What each change gained

| query, by 8 groups or none | before | trees and 128 bits | bytes and tables | words at a time |
|---|---|---|---|---|
| `sum(rails)` | 158 | 84 | | 40 |
| `sum(prisma * qty)` | 946 | 87 | | 60 |
| `sum(rails * (1 - rate))` | 352 | 102 | | 79 |
| `sum(odd * qty)`, with a NaN in 1,000 rows | 551 | 87 | | 79 |
| `avg(price / qty)` | 1,107 | 215 | | 156 |
| `sum(round(price / qty, 2))` | 1,321 | 44 | | 68 |
| `prisma > 500` | 631 | 51 | | 46 |
| `doc ->> 'plan'` | 356 | | 164 | 151 |
| `doc -> 'geo' ->> 'city'` | 737 | | 205 | 168 |
| `doc @> '{"plan": "p1"}'` | 759 | | 140 | 130 |
| `url ~* '(news\|sport\|abc)'` | 1,695 | | 467 | 143 |
| `url ~ 'shop1[0-9]+\.ex'` | 194 | | 284 | 161 |
| `regexp_replace` of a URL by its host | 1,333 | | 1,079 | 361 |
| `split_part(url, '/', 3)` | 265 | 77 | 81 | 96 |
| `upper(url)` | 500 | 391 | 316 | 54 |

- **Trees.** Nested calls cross to Java once, and the Java executor's loops compute them. The tree is spelled in the call's first argument, so the worker needs no registry. Integers and decimals cross as they are.
- **128 bits.** A vector that does not fit longs at one scale has two words and two scales for each row. Only a row that overflows those, or is not finite, is boxed. Zeros at the end are counted and not stored, so Prisma's values are longs.
- **Sums** keep their six limbs, but an unused limb is null, which DuckDB passes over 64 rows at a time.
- **Tables.** After 500 searches a regular expression gets two automata. One finds whether it matches, and the other the longest match, which is PostgreSQL's rule. Groups are found afterwards, within that match.
- **Words at a time.** Digits are read and case is changed eight bytes at once. The automaton's first loop read a string, and each look into the table waited for the last: it lost to Java's search for a literal. Now it reads bytes, and runs on while its state stays the same.

| later change | before | after |
|---|---|---|
| A loop for the cast from a float to `numeric` | 518 | 70 |
| The same from `jsonb` | 230 | 166 |
| A sum with a group for each row joins its limbs on vectors | 1,554 | 513 |
| Two numerics of one table are compared without their keys | 134 | 79 |
| The automata read any character as one that the expression treats alike, and no longer ASCII alone | 1,592 | 215 |

Over 100 rows a whole query takes 35 to 230 µs, and before took 47 to 310. None rose by more than a tenth.

## Against PostgreSQL

A cluster mirrored the same table with 2M rows from PostgreSQL 18 under `en_US.UTF-8`, with four threads on each side, and no result cache, shapes or indexes. Times are in ms, before the later changes.
The 15,000 rows are a range of the key, which Java computes.

| query | 2M rows | PostgreSQL | 15,000 rows | PostgreSQL |
|---|---|---|---|---|
| `sum(rails)` by 8 groups | 84 | 201 | 1.6 | 6.2 |
| `sum(prisma * qty)` | 111 | 207 | 1.6 | 8.6 |
| `sum(prisma / qty)` | 128 | 268 | 2.6 | 10.6 |
| `rails > prisma` | 135 | 160 | 1.2 | 4.4 |
| `sum((doc ->> 'amount')::numeric)` | 133 | 253 | 3.8 | 7.5 |
| `url ~* '(news\|sport\|abc)'` | 104 | 447 | 2.0 | 10.8 |
| `upper(url)` | 69 | 439 | 1.4 | 11.5 |

Of 51 queries, three were no faster than PostgreSQL over 2M rows: the two casts above, and `initcap`. They got loops afterwards.

## Text stays the stored form

| option | for | against |
|---|---|---|
| Scaled integers in the files | Spares about 25 ns a row for reading the text | Each file needs its own scale, a second column for shown scales, and a way out for NaN. Keys, digests, compaction, indexes and Iceberg all learn a second form. DuckDB fixes a column's type when it plans, so it would still get text. |
| Converting once, when a chunk is decoded | The same gain while the chunk is cached | The same trouble with DuckDB's one type, so only Java's queries would gain. |
| **Reading the text where it is used** | No stored byte changes, and any value may come at any time | Those 25 ns, and a scan cannot prune by such a column. |

The first two were not built. Their gain is estimated from a profile of the third, which takes 5 to 10 times as long as a native decimal, and under half as long as PostgreSQL.

## The width of a product

TPC-H's `sum(price * (1 - rate) * (1 + rate))` has a type of 38 digits. These forms were timed as SQL in DuckDB alone, where `sum(price)` took 10 ns.

| form | ns a row |
|---|---|
| In 128 bits | 75 |
| In 64 bits, as the files' bounds or a second attempt would allow | 22 |
| Each row tests its factors, and is widened for the sum | 35 |
| **Each row tests its factors, and each width has its own sum** | 25 |

The last needs no bounds, so a cached plan cannot be outgrown, and pending rows need no care. The factors share the 17 digits evenly, except that a constant takes what it needs and `1 - rate` takes less.
In `CallBenchmark` the test took the query from 105 to 60, and the two sums to 32.

## DuckDB's own functions

None was added. RE2 takes the first alternative where PostgreSQL takes the longest, and knows no collation's classes.

## What is left

- A comparison of two plain numerics from different tables still makes a text key for each, since it may be a join's condition. So do `min`, `max`, sorting and grouping.
- `CASE` and `COALESCE` end a tree, so a numeric is printed there.
- Functions with arrays or intervals go row by row, such as `regexp_match`: about 1 µs.
- Text with characters beyond U+FFFF, and expressions with lookarounds, word bounds, back references or lazy quantifiers, are searched by Java's backtracking.

## An independent try

A tester (a model) compared about 2,400 generated numeric queries and 1,400 of text, JSON and regular expressions with PostgreSQL 15 under `C` and 18 under `en_US.UTF-8`. Each read 3,000 to 160,000 rows, with values at the edges of 64 and 128 bits, NaN, and characters whose cases are irregular.
None got another answer. Under 2% of the numeric ones were refused, for passing 38 or 54 digits.

Casts to domains had two gaps, both mended. The column list of `json_to_record` needed no `USAGE`. The companion took a domain from later on the search path if it lacked the type that hides it.
A cast to `regtype` still finds a type's name in a closed schema.
