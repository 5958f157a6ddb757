# What `6fef4705` fixed, and what it left

That commit holds all the work that followed 0.3.0 (`f873adc3`). This list was compiled from its changelog, its journal files and its closing note. The fixes were not each
run again for it. [The checks](../promise-checks.md) have what an independent review then found in the commit.

## Fixed bugs of 0.3.0

| kind | what happened | more |
|---|---|---|
| Wrong answer | After an upgrade from 0.2.0, or during the first `up`, reads ignored the source's collations, defaults and generated columns until capture had described them. | [Collations](../collations.md#before-the-source-is-described) |
| Leak | In that same time a grant of all tables covered those with row security. | The same |
| Leak | A revoked user could go on reading a cut-off query node with `tidewater.read_when_cut_off`. | `query.access_timeout` |
| Position | A read with `read_when_cut_off` could be ahead of later reads on other nodes. The fix was checked on one machine, and the bug had shown on twelve. | [Agreement](../agreement.md) |
| Wrong data | A transaction that was open while an enum label was renamed left the old label in the mirror. | [Labels](../postgres-installation.md#labels-and-rewritten-columns) |
| Lost grants | A table that was copied again lost its grants by name. | `first_id` in [the format](../../docs/internals/format.md) |
| Wrong answer | `FROM ONLY` a partitioned table gave its partitions' rows. | |
| Wrong answer | A join on an array and another key lost rows, also where a subquery read an outer array. | [Generated queries](../generated-queries.md) |
| Wrong answer | `pg_typeof` or `enum_range` of an aggregate gave a row for each input row. | The same |
| Wrong answer | A subquery under `CASE` lost the sign of a zero. | The same |
| Wrong answer | A non-greedy regular expression could end its match inside a surrogate pair. | The same |
| Wrong error | A subquery of several rows beside an empty table; the least interval; `to_timestamp` just past the last timestamp; constant null JSON keys; a bad `ESCAPE` or other constant that no row needed; `percentile_cont` on an underflow or under a null fraction; a narrowing cast in a comparison; a row's own bad time zone; a sum of intervals; the epoch of a huge interval; the order of errors in an array's cast; JSON records beside no row. | The same |
| Stall | Capture from a local PostgreSQL stood still, because of a receive buffer of 32 kB. The state was reproduced, but not its length. | [The stalled stream](../postgres-copies.md#the-stalled-stream) |
| Stall | Capture fell behind for good at rates past one replication stream's. | [The peak](../postgres-peak.md) |
| Stall | A query node that stalled in its collector removed its healthy peers, which then answered `57P03` for a minute. | [Agreement](../agreement.md) |
| Stall | A lone query node stopped following the log under thousands of waiting reads. | [Many analysts](../many-analysts.md) |
| Crash | A crash in DuckDB during a heavy query ended the node. | [The worker](../heavy-worker.md) |
| Iceberg | A Spark that kept running read frozen data, even after `REFRESH TABLE`. | [The catalog](../iceberg-catalog.md) |
| Iceberg | PyArrow lost the text of some refusals. | The same |
| Iceberg | Decimals of 19 to 35 digits took 16 bytes, where the specification wants the fewest. Files that 0.2.0 or 0.3.0 wrote keep them until they are compacted. | |
| Privacy | Deleted rows and dropped columns could stay in the bucket for ever. | [Purging](../purging.md) |
| Tool | `history write` gave up when the store lost its leader. | [The full size](../full-size.md) |

## Made and fixed within it

No release had these.

| what happened | more |
|---|---|
| The built-in source lost an update of a hot row. | [The source at full size](../source-at-full-size.md#a-lost-update) |
| Totals over all nodes gave a wrong `min` or `max` of negative floats. | [Shapes at the peak](../shapes-at-the-peak.md) |
| Anyone who could create a view in a granted schema could read any table through it. | [Views](../views.md#grants) |

## Found and left

This is their state at that commit. The other files of this folder say what became of them.

| kind | what happens |
|---|---|
| Wrong data | A column of an enum type that is created within milliseconds of a label's rename can keep the old label, until the audit repairs it. |
| Position | A query node that has reached no member since it started can, under `read_when_cut_off`, be ahead of later reads. |
| Stale | `live` was over 30 s behind after a restart of all nodes, in three runs at loads up to 210 on 32 cores. The restart took 1 to 4 s longer than that of 0.2.0. No run had an idle machine. |
| Stale | Beside a long transaction, a rate past the stream's makes the mirror of PostgreSQL fall behind. |
| Stale | Spark's own cache can show old data for up to `tables.retention`. |
| Wrong error | `22003` for an unused fallback that overflows `money`, and for `lead` of an array that is always null, with a default. `22008` from `make_timestamptz` for a second that PostgreSQL accepts. No error for `i IN (1::real, 8.25e80)`. No million generated queries were free of differences. |
| Lost grants | Grants by name end when the source starts a new log. |
| Refusal | A view with `format_type`, or with `DISTINCT` and an `ORDER BY` that repeats a subquery, gets `0A000`. |
| Garbage | Memberships change often after a restart under load. Thousands of views made during a pause of apply left 1.9 GB until cleanup. |
| Availability | A silent source leader stops writes for 4.2 s, and at the peak a new leader's queue lasts a minute or more. A query node with a slow disk or a lossy link keeps its clients, who wait up to 2.7 s. A cut-off one cost other nodes' clients 613 ms, for no known reason. |
| Availability | At 2 TB the source had two stalls of five seconds, which were not traced. Any DDL ends every maintained shape, and one panel then waited 8.4 s. |
| Tests | The rules for waiting crowds, and translating a statement once, had no tests of their own. |
