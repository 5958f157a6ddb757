# Row security in the plan

## The problem

A tenant must see only its rows, on every route, and must not learn of the others from an error. PostgreSQL gets that by computing a policy before any
expression that is not leakproof. Here three parties reorder work: DuckDB's optimizer, the scans, which narrow each other by their join values, and
shapes, which compute a query's expressions for all tenants' rows. The aim for cost was a tenth more processor time than the same filter by hand, also
when the policy alone narrows the scan.

## Options

| option | for | against |
|---|---|---|
| Add the policy to `WHERE` | Free. | DuckDB orders conjuncts by cost, so `description::int` quotes another tenant's row. The seeded test shows it within its first seeds: it did so while the test's scans were still subqueries that DuckDB could take apart. |
| A barrier around every secured table | Simple and safe. | No top-N and no exact filter above it. Every child table costs a second scan of its parent and a semi-join. |
| Make the scans' semi-joins exact and mandatory, so that no hidden row reaches DuckDB | Needs no reasoning about expressions. | The set of keys has no bound, and today's falls back to a range. It covers no policy with `OR` or a function, so barriers would be needed anyway. Not built. |
| Compute a membership subquery before the statement, and pass it as an array | Such policies would be as cheap as `tenant = $1`, and maintained. | The list has no bound either, and a shape may move the read to a later position after the list was taken. Not built. It is the next step if membership policies matter. |
| **Barriers from analysis, and passes that lift those which protect nothing** | Safe if a pass is missing or gives up. | The passes must be right about what DuckDB can move. |

A barrier is a select with `OFFSET 0`, in a type that no query can write. Passes that know nothing of barriers already respect an offset, and keep it when they copy a step.

## What each pass gained

Counted on 246 variants of the tenant queries of a freight portal with 7 tables, 4 of them secured only by `EXISTS` on a parent. With all passes, 236 have the
same scans, no barrier and the same shapes as with filters by hand, both with and without their own tenant filters. Of the other 10, six keep a barrier around a
join and have no further scan. Four scan the parent once more: two reach the child from a sibling and not from the parent, and two compute JSON or an array in a lateral subquery.

- Lifting where the scan tests the policy covers the three tables with a tenant column. The SQL for DuckDB is then the very text that it is without row security.
- Dropping an implied policy needs the barrier gone, since the child's hidden rows then reach the join. That is safe only if nothing that can fail is computed before the last join.
- Otherwise one barrier goes around the join, with the conditions that can fail outside. Without that step six more variants would scan their parents twice.
- Shapes and lookups ignore barriers, since a failure in either only sends the query to the scans. That brought two variants back to being maintained.

End to end, at 1M rows, 1,000 tenants and 60 queries a second, on a machine with a load of 60 to 90 on 32 cores, two steps each:

| variant | ms of processor time for a query |
|---|---|
| Filters by hand | 22.8, 20.9 |
| Policies and filters | 19.4, 17.5 |
| Policies alone | 20.6, 17.8 |

The load fell from run to run, so these show no more than that the three are close. No answer was wrong, leaked or refused.

## Leaks that were not obvious

- **A scan's join values.** A scan behind a barrier still yields hidden rows. If their keys narrow another table, `1 / (mine.k - 7)` fails just if a hidden row has the key 7. So no scan narrows one outside its barrier, and the same goes for the subqueries of a `SECURITY DEFINER` function.
- **An empty side.** DuckDB skips one side of a join if the other is empty. So a barrier is lifted only if nothing below the join can fail, even on a table without policies.
- **Constants in a branch.** `CASE WHEN secret > 5 THEN $1::int END` fails only if a row comes to it. What is known early counts as safe only outside branches.
- **Counts.** `EXPLAIN`'s estimates and skipped rows follow the query's conditions on hidden rows, and so does the choice of an index or a lane.

We feared that DuckDB would compute a function for every row of a hash join's smaller side, through a dictionary. With version 1.5.6 and our optimizers it does not, and a test watches that.

## What 500 seeds found

24,000 queries, each with scans that narrow each other and with scans that do not, gave three differences and no leak. In two, PostgreSQL answered with no rows where the
mirror denied a column: its planner had dropped a subquery beside a table that shows the role nothing. In the third, DuckDB handed a join's bounds to a table below a `LIMIT`.
It does that only for tables of its own, which the test had and the mirror has not. The same queries are right on a cluster, and the test's scans are now materialized, so that they take none either. DuckDB's C interface, by which the mirror scans, has no way to pass a filter, and `WorkerTest.noBoundOfAJoinReachesAScanBelowALimit` watches that.

The portal with a membership table and `is_member(customer_id)`, a `SECURITY DEFINER` function, in place of the three tenant policies, was answered rightly too. At 300,000 rows it
took 20.7 and 15.8 ms a query, against 23.7 and 19.4 for the plain policies just before, on the same loaded machine.

## An independent try

A tester (a model) wrote two more schemas: one in Supabase's style, with claims, memberships and `SECURITY DEFINER` helpers, and one in the style of Rails, with text tenants, partitions,
restrictive policies and views. It compared answers with those of PostgreSQL 15 and 18 under the same role, on pooled connections.

| what | result |
|---|---|
| About 3,900 queries on those schemas, an eighth of them built to fail on just the hidden rows | No leak and no wrong row. Helpers with an enum as a default or an argument were refused, and so was `SET row_security = off`. Both are mended. |
| 65 further forms of policy, in 1,265 queries | 60 agreed. Refused: `has_table_privilege`, `current_database`, `inet_client_addr`, `jsonpath`, and a helper that sets `TimeZone`. |
| 1,675 panel queries while rows changed tenants, 567 of them maintained; indexes; `COPY`; the catalog | All agreed. By reading, `bytes` in `tidewater.shapes` counted hidden rows for anybody, so now only the owner sees it. |
| Two query nodes with apply paused: revocations, `REVOKE` and `DROP`, Iceberg keys from before row security, a restart with a warm-up. One node: a restore that reused an oid. | All closed. In three of four tries, a node that had been frozen for 6 or 12 s answered its first read of `applied` by the old grant, and refused the next. |

Seventeen more queries that fail on hidden rows, in `WITH`, `LATERAL` and `HAVING`, agreed. A policy that casts to a domain is refused.

**One leak was found.** Take a `SECURITY DEFINER` function `h(k, x)` with the body `SELECT 0 * count(*) FROM p WHERE id = k AND CASE WHEN tenant = 2 THEN x > 0 END`. For another tenant,
`SELECT h(id, 1 / (id - 2)) FROM o WHERE id = 2` failed just if row 2 was tenant 2's. PostgreSQL computes the argument first, and so always fails. A setting that fails to cast leaked in the same way.
Now the parts of an argument that are known early become parameters of the engine, even within a branch, so `f(auth.uid())` still works. An argument that can fail after that is refused if the body reads a table.
Computing it behind a barrier would serve more calls, but needs a new step below every clause that can hold a call, and was not built. Policies are left alone: their arguments are not the caller's.

**Which definitions are the newest.** A policy held at every position, but its helper did not, so a stricter body never reached a paused `applied`.
Making all functions the newest would change old answers that guard nothing. Refusing wherever a definition differs would close `applied` after each migration. So the newest holds only for what
decides access: whatever a policy or a `SECURITY DEFINER` function uses. A view gains `security_invoker` and `security_barrier` at old positions but never loses them there, since its older query may count on them.

Left as they were: a stricter `WHERE` in a view that no policy reads applies by position, and no revocation arrives while capture publishes nothing. Spread scans were not tried.
