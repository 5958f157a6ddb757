# W20: a dropped aggregate, and one of the outer query

**Found by** the search of 0.3.0, by models that read and ran it.

**How it showed.** `SELECT (ROW(count(*), 2)).f2 FROM t` gave a row for each of `t`. So did `SELECT (SELECT max((SELECT … o.id))) FROM t o`.

**Cause.** Whether a query aggregates was read from its translated expressions, from which any rewrite may drop a part. And every aggregate was given to the query that it was written in.

**Fix.** `ExpressionAnalyzer.analyze` counts the aggregates that an expression calls, and keeps one if the result has none, whatever dropped it.
An aggregate now belongs to the innermost query whose columns it reads, also through subqueries. It is computed there, and the subquery reads it as an outer value.
So `HAVING EXISTS (… = max(o.id))` and `(SELECT sum(o.total))` are answered, which were an error and a refusal.

**Tests.** `DifferentialTest.whatWasOnceWrongStaysMended`, over `corpus/mended.sql`, and `errorsHaveTheSameState` for the places that allow no such aggregate.

**Runs.** The code before these fixes failed 54 queries of `mended.sql` as it then stood, three of them only because the fix of W17 was turned off. The outside check `sql-answers` went from 8 to 45 of 45.

**Tried to break it.** About 30 queries with an outer aggregate under `FILTER`, `ORDER BY`, `ROLLUP`, windows, `LATERAL` and two levels, or with one that a constant rules out. They agreed, but for one refusal. Sets beside a null and in conditions did not, and are [mended](set-beside-null-keeps-its-rows.md).
