# Where the manual promises less than the requirements

[The list of promises](promises.md) has nine such places. This says for each what was removed, and why the rest stays.

| id | removed in 0.4.0 | what stays, and why |
|---|---|---|
| N1 | `live` is no longer [behind `applied`](bugs/w15-live-behind-applied.md) or [the catalog](bugs/live-behind-the-catalog.md). A paused member [is not forgotten](bugs/w16-forgetting-a-paused-member.md). | `applied` trails `live` by design. `read_when_cut_off` is a session's own choice of answers over order: a node that has reached nobody cannot know what others have shown. `forget-query-nodes` is the operator's word that a machine is gone. |
| N2 | Any node takes over from [a lone member](bugs/s12-reads-wait-for-a-dead-member.md). | A node that can prove no position must either refuse or risk going back. It refuses. |
| N3 | A log that [misses its snapshot](bugs/w7-log-misses-its-snapshot.md) no longer loses commits. | A commit is on two of three disks when it is acknowledged, so those two can lose it. A voter that may have an old disk [needs both others](old-and-empty-disks.md) to tell. |
| N4 | A new copy [marks its feed](bugs/w8-feed-restarts-silently.md), and the known kinds of DDL no longer wait for the audit, except those that fire no event trigger. | What PostgreSQL has lost or never logged cannot be mirrored. A table under copy has no right answer to give. |
| N5 | [Bulk changes](bugs/s4-bulk-changes-stall-all-tables.md) no longer hold up all tables for minutes. | One position for all tables means that [a slow commit delays later ones](bugs/u2-all-tables-wait.md). That is a known issue. |
| N6 | Writes [can always be freed](bugs/s3-writes-cannot-be-freed.md). | The excess is bounded by the number of connections. In PostgreSQL a trigger cannot stop a statement that is running, or writes to other tables. |
| N7 | [A huge row](bugs/c8-row-past-half-the-heap.md) no longer ends capture. | An open transaction that alone fills the bound could never commit, and would stop all others. Its client is told. |
| N8 | `72000` no longer [comes early](bugs/p14-snapshot-too-old-early.md). | Without a limit, one forgotten cursor would keep every replaced file. The setting is the operator's. |
| N9 | Nothing. | The commit time at 2 TB is a matter of speed, and no Amazon account was at hand. Both are in the README. |
