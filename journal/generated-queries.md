# Finding wrong answers with generated queries

## The problem

Release 0.2.0 passed 1,100 chosen queries and a small generator, and 275,000 random queries still found twenty kinds of wrong answer in it.
That generator knew ten types and no aggregate, ran one query at a time, and counted any error of ours as a refusal.

## What was built

A text grammar has one kind of phrase for each type, so nearly every query is well typed. The table `samples` is filled from the same
lists of awkward values that constants come from, so the two often meet. A seed gives the query and its time zone. The queries go over the wire
to a PostgreSQL 15 and to a cluster that mirrors it with changes pending. A difference is shrunk on its derivation, and grouped by the forms that remain.

| option | why not |
|---|---|
| Translate in the test's process, beside DuckDB | It skips the scans and caches. The first run on a cluster found the result cache's bad key at seed 3,507. |
| SQLsmith or SQLancer (reasoned only) | The first compares no answers, and mostly draws what we refuse. The second checks a database against itself, and we have an oracle. |
| Generators in Java (reasoned only) | Several times the text, and each would need its own shrinking. |
| Ask PostgreSQL in several plans, and accept any of its answers (reasoned only) | A few plans do not give all right answers. Instead the grammar draws only queries that have one. |

## Errors that depend on the plan

SQL does not say which of two failing subexpressions is met first, or whether one that decides nothing is computed. Ignoring all such
differences would have hidden most findings, since valid queries that failed outnumbered wrong values. Each is excused only on PostgreSQL's evidence:

| case | evidence |
|---|---|
| Only we fail | PostgreSQL raises that SQLSTATE for a constant in the query, or for a subexpression on a row that its guards let through. `CASE`, `COALESCE`, `FILTER` and `WHERE` are guards. |
| Only PostgreSQL fails | With the failing values replaced, in six ways, it gives our rows each time that it answers, and at least three times. |
| Both fail, differently | It raises our SQLSTATE for a part of the query, or for the whole query on one row. |

Other rows are excused in two cases. With `HAVING` on a column of grouping sets, PostgreSQL 15 can return rows that fail it, if two sets name one column. There the query is put to version 18, which must give exactly our rows.
And PostgreSQL can [keep the first value of `(SELECT x.id)`](bugs/correlated-with-over-a-shared-one.md). If its plan shows that, it is asked again with `x.id`, and must give exactly our rows.

## What it found

The first 10,000 queries of the whole expression grammar gave 241 differences. `corpus/scalars.sql` and `corpus/errors.sql` keep them.

| cause | examples | remedy |
|---|---|---|
| DuckDB's rewrites | Comparisons through `date_trunc` or a cast lost nulls and failed on infinities. Two array comparisons became a `BETWEEN` that it lacks. A fallback that two `COALESCE`s share was computed first. | Hide the shape, in `greatest(x)` or a `CASE`. |
| Functions written as SQL over others | `width_bucket`, `overlay`, `make_timestamp` and `lcm` failed beside a null argument, or overflowed on the way. | Write them in Java. |
| Being too exact | `exp(-0.00000001)` had the nearest last digit, and PostgreSQL's does not. | Round each step where it does. |
| Our limits passed off as the user's error | 38 digits, spellings of dates that we do not read. | `0A000`. |

We expected the wrong values in the Java functions, which copy PostgreSQL by hand. Most were in the seams with the engine.

## Results

| fresh queries of the whole grammar | equal | refused | both failed | one skipped an error | version 18 agrees with us | different |
|---|---|---|---|---|---|---|
| 400,000 | 325,896 | 16,562 | 56,080 | 1,450 | | 12 |
| 800,000, after mending most of those | 650,671 | 33,595 | 112,790 | 2,935 | | 9 |
| 1,000,000, at `c7a0680` | 813,842 | 41,750 | 140,692 | 3,708 | | 8 |
| 500,000, at `a6749a4`; a million were planned, and time ran out | 407,289 | 20,820 | 70,073 | 1,814 | | 4 |
| 1,000,000, at `f873adc` | 813,339 | 41,817 | 141,177 | 3,660 | | 7 |
| 1,000,000, at `c9d5f28` | 814,592 | 41,021 | 141,363 | 3,020 | 1 | 3 |
| 750,000, at `9c5b44c`; stopped to mend what it found | 611,273 | 30,369 | 106,277 | 2,078 | 0 | 3 |
| 500,000, at `bd5476b`; stopped likewise | 407,728 | 20,199 | 70,778 | 1,291 | 1 | 3 |
| 500,000, at `8403da8`; time ran out | 407,356 | 20,382 | 71,101 | 1,157 | 1 | 3 |
| 500,000, at `2d63f6e`; time ran out | 408,075 | 19,988 | 70,771 | 1,162 | 0 | 4 |
| 250,000, at `743c6ad` | 203,869 | 10,091 | 35,448 | 590 | 1 | 1 |
| 400,000, at `a900d1a`, half in en_US | 327,067 | 15,243 | 56,745 | 945 | 0 | 0 |
| 450,000, at `c103833`, 250,000 in en_US; time ran out | 367,992 | 17,215 | 63,726 | 1,066 | 0 | 1 |
| 250,000, at `2506a12`, half in en_US | 204,284 | 9,508 | 35,630 | 577 | 0 | 1 |
| 600,000, at six commits from `4acd308` to `c9a8f91`, half in en_US; in one, PostgreSQL contradicted itself | 489,643 | 23,989 | 84,978 | 1,389 | 0 | 0 |
| 100,000, at `c8d1d2a`; in one, PostgreSQL contradicted itself | 81,557 | 4,148 | 14,072 | 222 | 0 | 0 |
| 100,000, at `8cc60f2`, half in en_US | 81,392 | 4,112 | 14,247 | 249 | 0 | 0 |
| 200,000, at `56a833c`, half in en_US | 163,039 | 8,173 | 28,298 | 490 | 0 | 0 |
| 100,000, at `401a910`, in en_US | 81,638 | 4,045 | 14,078 | 239 | 0 | 0 |
| 200,000, at `9f8bb8e`, half in en_US | 163,023 | 8,132 | 28,357 | 488 | 0 | 0 |

Every difference is mended or refused, but for those in which PostgreSQL 15.18 contradicts itself: the `HAVING` fault, a stale outer column, and once a stale hashed subplan.

| run | wrong rows of ours | differences in errors only |
|---|---|---|
| Second | A correlated count over an empty `ROLLUP`. | Bad input that we accepted. |
| Third | None. | A subquery of several rows beside an empty table; the least interval; `to_timestamp` just past our last timestamp; a null JSON key beside a constant null; a bad `ESCAPE` that no row needed. |
| Fourth | A logarithm's last digit; the collation of a row cast to `name`. | `percentile_cont` on an underflow; a bad unused fallback. |
| Fifth | None. | DuckDB dropped a narrowing cast from a comparison, and its overflow with it. A scan pruned the rows whose own zone was bad. A sum of intervals had the wrong SQLSTATE. |
| Sixth | None. | `pg_typeof` did not compute its argument. The epoch of a huge interval; a constant null key with no rows. |
| Seventh | None. PostgreSQL overflows to the time `28:00:54` for the least interval, which we now refuse. | The order of two errors in an array's cast; JSON records beside no row. |
| Eighth | Twice, a join on arrays in a correlated subquery. | A percentile under a null fraction did not compute its values. |
| Ninth | A join in a lateral subquery that reads an outer array. | [Since mended](bugs/u4-generated-queries-differ.md), both `22003` where PostgreSQL answers: an unused fallback that overflows `money`, and `lead` of an array that is always null, with a default. |
| Tenth | Three times, a non-greedy match that ended inside a surrogate pair. | Since mended: `make_timestamptz` gives `22008` for a second that PostgreSQL accepts. |
| Eleventh | None. | Since mended: we answer `i IN (1::real, 8.25e80)`, whose constant PostgreSQL finds too large for `real`. |
| Thirteenth | None. | [Since refused](bugs/recursion-over-a-nested-correlation.md): `XX000` from DuckDB's binder, where a recursion joins a `WITH` query that reads the outer row. |
| Fourteenth | [Since refused](bugs/second-dimension-was-null.md): no subscripts for an array's second dimension. | None. |

The eighth run's wrong rows came after three million queries without any. DuckDB's hash join loses rows when an array follows a constant key and some key is null, which bare DuckDB 1.5.6 shows too.
Arrays are now compared for equality by their sort keys. DuckDB also joins on an outer array that a subquery reads. Our probes and 25,000 queries about arrays found no loss there, and then the ninth run did.
Such an array is now passed in as text. The tenth run found no more of that kind.
**The last 1,300,000 queries, half in en_US, gave no difference.** They ran at eleven commits, so no single commit has had a million without one. Before them, differences came at about three to a million, mostly in errors.
The two in which PostgreSQL contradicted itself were excused before the comparison asked for its plan, and were not run again.

Differences in errors were worth following. The one in `pg_typeof` led to a wrong answer that the grammar cannot draw: `pg_typeof(count(*))` gave a row for each input row. Mending the subquery
showed that one under `CASE` lost the sign of a zero.

We first raised only division by zero and overflow for a constant that no row needs. PostgreSQL raises every error of a constant that does not depend on a setting, and now so do we.
The comparison had a fault there too: a stand-in that itself overflowed a `real` made it replace the whole `COALESCE`. Such stand-ins are now drawn again.

A query costs about 9 ms of processor time in all.

## What it does not try

`min` and `max` of `bytea`, which we answer and version 15 does not; the clock and random functions; catalog queries; sums of inexact floats in no given
order; collations other than `C` and en_US; and tables of more than a few hundred rows.
