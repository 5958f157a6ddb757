# Upgrading running clusters from 0.5.1

Do tenants get right answers while each node in turn goes from 0.5.1 to 0.6.0, and while their indexes are built again?

## Method

Three query nodes that divide their tenants, two apply nodes, and three store nodes with S3's delays. The source was PostgreSQL 15 with two capture nodes, or three built-in nodes.
Two pairs of tables had 150,000 orders and 450,000 lines each, for 80 uneven tenants: one with integers, and one with UUID keys and tenants of text.
With PostgreSQL, policies chose the rows and the indexes. The built-in source has none, so there queries named their tenant, and one index was made by command.

Two writers inserted, changed, moved and deleted orders, at 10 to 25 commits a second. Each commit also raised a counter of the tenants that it touched, and a plain model kept five answers for each value.
Nine readers, three on each node, read a counter and an answer in one statement, from `live` or `applied`. No counter could fall between two reads. Nodes were restarted in [the guide's](../docs/guides/upgrades.md) order.

All of it shared four cores, which it filled, so the times say little.

## Runs

| seed | source | commits | right answers | wrong | errors |
|---|---|---|---|---|---|
| 1 | PostgreSQL | 6,151 | 13,939 | 0 | **It failed: no new query node could start.** It was stopped at the second. |
| 2 | PostgreSQL | 22,238 | 77,672 | 0 | 858, all on the query node that was restarting |
| 3 | built-in | 19,718 | 58,707 | 0 | 1,002 on the query node that was restarting. 58 before the upgrade, when nodes of 0.5.1 sent their clients away for slow calls. Writers lost 6 connections while source nodes restarted. |

**The failure.** A greeting of 0.5.1 has the field `duty`, which had been removed since. The new node took the unknown field for a fatal error, and ended within seconds. It now ignores that field, and a greeting that it cannot read ends only the connection (`IntroductionTest`).
We then compared the fields of every record in the two releases, and found no other that one sends and the other cannot read.

In runs 2 and 3:

- New query nodes read the old runs, and no query failed while apply built those again. At this size that took under 20 s.
- `verify` found the mirror equal to the source, under traffic.
- `applied` stood still until the last apply node of 0.5.1 had stopped, and `status` named that node.
- A query node took 40 to 60 s to serve again, and a built-in node about as long to catch up. `start` returns before that, so the script twice stopped a built-in node while the one before was still catching up. No read failed.

The script looked for `tidewater_tenant_share` at a wrong address, and so waited two minutes after each query node. That only lengthened the time with both releases. Run 3 was ended during the second store node's turn.

Not tried: several hosts, TLS for clients, tables whose indexes take minutes to build, and high rates.

## Again, with the release candidate

Start-up of query nodes, metrics, `EXPLAIN` and idle polling changed afterwards, so we repeated it at 753fc2f2e, with the same nodes and a newly written checker.
Each pair of tables had 60,000 orders. One read in twenty was also explained, half of those with `ANALYZE`. Both runs shared eight cores with other work, which filled them.

| seed | source | commits | right answers | wrong | errors |
|---|---|---|---|---|---|
| 4 | PostgreSQL | 30,481 | 44,342 | 0 | 741, all on the query node that was restarting |
| 5 | built-in | 15,373 | 34,951 | 0 | 1,058 on the query node that was restarting. Writers lost 2 connections while the leading source node restarted. |

- No counter fell, and `verify` found both mirrors equal to their sources during the store nodes' turn.
- A query node took 35 to 80 s to serve again, and 8 or 9 s more to take its tenants back. A built-in node took 45 to 100 s.
- Of the three store nodes, 2 served again in run 4 and 2 in run 5 when we ended them, with the next one's restart under way.
- The script failed, and no node did. Its first try passed a wrong option to `up`. In both runs it then took a line of `status` for a node's name, and was resumed by hand. So in run 4 `applied` stood still for seven minutes, while `live` went on.

## Stored clusters

`StoredReleaseIT` opens 0.6.0 as it does the earlier releases. That script has the built-in source, so a second one stores two PostgreSQL sources, with pages by tenant, a history and an own table. The test reads it without capture or apply.
