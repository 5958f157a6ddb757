# Limits for each role and tenant, and a record of queries

**Problem.** Lanes were shared by user, and a pool is one user, so one tenant's backlog stood before every other tenant. `pg_stat_activity` and `pg_cancel_backend` knew one node, behind a load balancer any one. Nothing said what a statement cost, or who had read what.

| choice | taken | not taken, and why |
|---|---|---|
| What is a tenant | The role, and the values of the settings that the plan reads | All custom settings: a trace id would make each request a tenant of its own. |
| How places are shared | By user first, and then by tenant | One flat list of tenants: a user would get more places by varying a setting. |
| Connection limit | On each node | Across nodes: each login would wait for all of them, or for a time-out when one is cut off. Replicas of PostgreSQL count their own too. |
| Other nodes' activity | Asked for when someone looks | Gossiped: it would cost something all the time, and be stale. |
| A signal for each row of a query | One run finds the pids, the session's node signals them, and a second run over the same list of sessions shows the outcomes | A function in the executors: they reorder conditions and may compute a row twice, so they could stop a session that the query rules out. |
| Failed runs | Counted, with their time | PostgreSQL leaves them out, which hides the statements that time out. |
| The log | Off by default, one JSON line in the node's log | On: it holds queries' values, and at about 300 bytes a line, 10,000 queries a second write 3 MB a second. That figure is computed, not measured. |

None of the other options was built. Counting costs each query one update of a map and two reads of its thread's clock.

## Floods

One tenant of a pool, or one user, flooded a node on four shared cores, while other tenants sent four kinds of query. These are their medians in ms, over 12 s each, once, on a machine with a load of over 200. None of their queries failed.

| flood | connections | in Java | quick lane | 80,000 rows | companion |
|---|---|---|---|---|---|
| None | | 22 | 22 | 723 | 695 |
| A tenant's runaway joins | 40 | 26 | 33 | 1,565 | 1,366 |
| A user's runaway joins | 40 | 21 | 24 | 1,536 | 1,472 |
| A tenant's large groupings | 100 | 249 | 410 | 4,922 | 4,980 |
| A tenant's lookups | 200 | 14 | 16 | 878 | 885 |
| A user's lookups | 200 | 12 | 13 | 1,168 | 1,061 |
| A tenant's runaways in the companion | 20 | 3 | 4 | 235 | none until the flood ended |
| The same, with its places shared as a lane's are | 20 | 6 | 6 | 353 | 184 |

The companion's queue was by user alone. What its statement will read is not known beforehand, so its tenant goes by the settings that the session's plans have read, or else by all custom ones.
It got a fifth place, so that a lone user keeps three. The memory for unread results is now shared by tenant too.

**Left open.** Why the large groupings slowed the others tenfold was not found.
