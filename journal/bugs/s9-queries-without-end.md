# S9: outer joins, chains of unions and recursions that did not end

**Found by** the search of 0.3.0, by models that read and ran it.

| form | cause | fix |
|---|---|---|
| `a LEFT JOIN b ON a.id = b.id AND a.state = 'paid'` | DuckDB hashes an outer join only if every condition compares the two sides. | `OuterJoin`: a test of one side that cannot fail makes that side's key null. Any other is tested after the join, and windows then pad the rows that have no pair left. |
| 36 `UNION`s, or steps that group | DuckDB's filter pushdown visits the input of each aggregate twice. With that optimizer off, 21 levels took 48 ms in place of 1.3 s. Nested scalar subqueries double too. | Every sixth level becomes a materialized table at the head of the statement. Levels within a correlated subquery cannot, and get `54001` beyond 18. |
| `EXISTS` or `LIMIT` over a filtered, endless recursion | The engine's filter keeps a few rows back until more come. | Over a recursion, a filter is written as an `unnest`. |

**Test.** `DifferentialTest.whatWasOnceWrongStaysMended`, over `corpus/mended.sql`. On the old code its join with an `OR` had not ended after 25 s; the outside check `sql-hangs` has the other forms.

**Failed tries.** A materialized table nested in place did not stop the doubling. Parting steps within correlated subqueries gave `XX000` for 3 of 50,000 generated queries.

**What remains.** Some endless recursions that are joined before their `LIMIT` [do not stop by themselves](endless-recursion-behind-a-join.md).

**Tried to break it.** About 25 joins and subqueries on two tables of 300,000 rows, with one-sided tests, `OR`, subqueries and rows in `ON`, 13 small outer joins, and 40 nested views that group. All agreed, and `sql-hangs` holds. A row `NOT IN` a subquery [tested every pair](row-not-in-tests-every-pair.md), and is mended. An endless recursion under `LIMIT` ran to its time-out beside a join, `NOT EXISTS` or a correlated subquery, where PostgreSQL answers. That is [mended in part](endless-recursion-behind-a-join.md).
