# `LIMIT` did not stop an endless recursion behind a join

**Found by** a tester (a model) who read the fix of [S9](s9-queries-without-end.md).

**How it showed.** `WITH RECURSIVE r(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM r) SELECT i FROM r WHERE NOT EXISTS (…) LIMIT 1` ran to its time-out. PostgreSQL answers.

**Cause.** The engine runs a subquery as a join. A join reads one side whole, or keeps its few rows back until more come.

**Fix.** The limited query becomes part of the recursive term, so it joins one round's rows at a time, and its answers leave the recursion as marked rows.
`Rounds` allows that where each answer comes from one row of the recursion: no order, grouping, window, `DISTINCT` or volatile function, and not on the padded side of an outer join.
Subqueries that do not depend on the round are materialized once, so that every round meets the same rows.

A recursion that can drop rows, by a `WHERE`, a join or an empty set, may be a calendar of 10,000 days, and rounds would scan its joined tables as often. `Prefixes` handles those, and those that the limited query reads twice.
The first attempt runs as any query does, but fails before its first row if the recursion has 1,000 rows. The server then attempts the query on a prefix of 1,000 rows, then 4,000, and so on, and takes its answers in the recursion's order.
Within a set operation the limited query is materialized at the head of the statement, so that the other side sends no row ahead of a failure (`aLimitStopsARecursionWithinAUnion`, once a known bug's test, and `noRowOfAUnionIsSentAheadOfAnAttemptThatFails`).
A row that sorts after all answers stands for the unread rest. If the limit reaches that row, the attempt fails.

**Tests.** `aLimitStopsARecursionWhoseConditionAlwaysHolds` and `aLimitStopsAWalkRoundACycle` were known bugs' tests, and the generator's `prefix_query` draws recursions around the first prefix's length. `SessionStepsTest.aLimitStopsAnEndlessRecursionThatMeetsAJoinOrSubquery`. Its first form was the known bug's test. `corpus/mended.sql` has 37 recursions that end, some of which must not run in rounds.
Generated recursions end by a `WHERE`, so a trial build used rounds regardless of that, of a `LIMIT` and of a join. 20,000 relational queries showed no difference on it. How many ran in rounds was not counted.

**Cost.** Such a query reads its joined tables again in each round. One with about 1,000 rounds over a small table took 4 s on an overloaded machine.

A limited query over a recursion of 1,000 rows or more starts again, up to once for each fourfold of its length. Those attempts sort their answers, so they read the joined tables whole.

**Left.** The [manual](../../docs/reference/query-limits.md#recursions-without-an-end) lists the forms that still compute the whole recursion. Those whose recursion plainly has no end now go to the companion (`CompanionTest.itStopsTheEndlessRecursionsThatTheEngineCannot`). Sending the others too would make every large walk of a hierarchy slow. `aLimitWithinACorrelatedSubqueryStopsARecursionWhoseConditionAlwaysHolds` marks one as a known bug. Prefixes were weighed for it, and no code written: there an attempt could fail after earlier outer rows were sent.
An attempt also computes rows of the recursion that PostgreSQL never comes to, and so can meet their errors.

**Tried to break it.** 123 queries over small hierarchies and 20 over tables of a million rows, on a real cluster and on PostgreSQL 15. They had joins, outer joins, `DISTINCT`, `UNION`, orders, offsets, aggregates and windows. All agreed.
But the first fix also ran walks down a hierarchy in rounds, which made them slow. On an overloaded machine, a walk of 9 levels joined to two large tables took 1.3 s, against 0.24 s before. One of 200 levels took 6 s, against 0.24 s.
So a term with a join or a set no longer runs in rounds, and these took 0.2 s and 0.1 s before prefixes came.
`TranslatorTest.aLimitedQueryRunsInRoundsOnlyIfItsRecursionHasNoBound` holds the rule. 41 more queries agreed on a recursion that ends and is still eligible for rounds.

A second tester read the move of the walk round a cycle to a known bug's test. It asks for the same rows of the same query, within 1 s instead of 20 s, and accepts no other failure than the time-out.

**Tried to break it,** after prefixes came. 102 queries, most on recursions of 999, 1,000, 1,001, 4,000 and 4,001 rows, had the limit in a join, a subquery, a `CASE` or beside a union. No row was missing or doubled.
One `OFFSET` without an order, over an outer join of 999 rows, chose another row than PostgreSQL 18, as it may. A statement with two recursions of thousands of rounds took 5 to 15 s on a loaded machine.
The two former known bugs' tests now allow 60 s instead of 1 s. They are as strict: they ask for the same rows, and their recursions never end, so no time-out lets the old code pass.
