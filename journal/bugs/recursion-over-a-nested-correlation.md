# A recursion that read a correlated `WITH` query got `XX000`

**Found by** [generated queries](../generated-queries.md), at seed 1799217179029222.

**How it showed.** DuckDB's binder failed with an internal error. Within `EXISTS`, a recursion joined a `WITH` query that read the outer row and held a correlated subquery of its own.

**Cause.** The engine cannot flatten one correlation within another across a recursion, so such a query is refused. The check read only the recursion's own text. But a `WITH` query that reads an outer row is written out within it.

**Fix.** `CommonTables` checks those too. The query gets `0A000`, as the manual says of this form. It is not answered.

**Tests.** Two lines of `corpus/corners.sql`, which gave `XX000` before. Two lines of `corpus/mended.sql` hold that their neighbours are still answered.

**Tried to break it.** Six correlated recursions on a real cluster and on PostgreSQL 15, one through two `WITH` queries. Three agreed, and the three with a nested correlation got `0A000`. None got `XX000`.
