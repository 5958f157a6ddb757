# What Tidewater promises

This is the list that [the checks](promise-checks.md) go by. It was made at `f873adc3` (0.3.0), and extended for the manuals of `6fef4705`, `00b923ca`, `0a5c390c` and `d45a50b4` (0.5.0).

B rows are the basic requirements, and D rows come from [the manual](../docs/README.md). Each names its page as it was called when the row was made. **Where a document narrows a requirement (N rows), the requirement wins.** A breach is a bug even if a page mentions it. A "read" is one statement, cursor or REPEATABLE READ block.

## Basic requirements

| id | promise | a breach looks like |
|---|---|---|
| B1 | An acknowledged commit eventually reaches the target, even if capture, apply or storage nodes crash. | After faults end it is missing from `live` or `applied`, or they never catch up. |
| B2 | Every read of a target table or live view is an exact prefix of commit order, across all tables; transactions are whole. | An answer differs from the replay of commits up to its position; an invoice without its shipment. |
| B3 | No change is applied twice, after retries, restarts or a stale worker resuming. | A doubled key or feed row; a deleted or old row comes back. |
| B4 | When healthy, live views hold every commit acknowledged over 30 s ago. | A read lacks such a commit. |
| B5 | Under faults reads may lag, but report the position that they reflect. | No position, or not that of the data. |
| B6 | That position never moves backward. | A read is behind one that ended before it began. |
| B7 | Past the retention bound the source refuses or throttles; it drops nothing. | Unbounded backlog; a lost change. |
| B8 | A 5M-row transaction lands atomically in bounded memory; its log is kept while it is open. | Out of memory; part visible; log cut early. |
| B9 | With apply 20 minutes (30M rows) behind, live views deduplicate by key and push filters down. | An old version of a row; queries collapse. |
| B10 | Compaction races neither apply nor readers, and keeps up with small files. | Lost delete; missing file in a read; files grow without end. |
| B11 | 2 TB, 60 tables, 25,000 commits/s, 200 analysts. | B1 to B7 fail at that load. |
| B12 | Java; no pipeline service; push capture, metalog, delete-then-append apply; own source, and own store with latency, conditional create and no rename. | By inspection. |

## Where documents narrow them

| id | narrows | how | where |
|---|---|---|---|
| N1 | B6 | Only within one database (`live` or `applied`). `as_of` reads go back on request. `read_when_cut_off` gives up order with other sessions; `forget-query-nodes` can let a cut-off node answer behind. A node that has reached no member since its start can be ahead of later reads (D67). | guarantees, operating |
| N2 | B5 | Reads may be refused (`57P03`) and not just lag: no member in reach, store away, no apply node for long, or a slow node that sheds its clients. Also `53000` (D108) and `55000` (D121). | guarantees, operating |
| N3 | B1 | Two lost disks of a group may lose commits. A restarted voter needs both others up. | guarantees |
| N4 | B1, B2, B3 | PostgreSQL: only commits that it keeps; a new copy removes lost commits, and the feed lacks what never reached the mirror; a table, partition or column under copy, a held table, or one with a huge row, gives `55000`; some tables are left out; the audit repairs wrong rows after they were served. | postgresql |
| N5 | B4 | PostgreSQL: only while decoding keeps up; large transactions and absent standbys delay all tables. A held table is closed, and its feed's entries come at later positions. | postgresql |
| N6 | B7 | The bound can be passed by a row or 1 MB a connection. `source.guard=off` lifts it; other tables, running statements and subscriptions add log. | guarantees, postgresql |
| N7 | B8 | An open transaction is rolled back at 95% of the bound. A row is at most 1/15 of the heaps. | source |
| N8 | B10 | A read longer than `tables.retention` gets `72000`. | querying |
| N9 | B11 | At 2 TB the built-in source's commit p99 was 240 to 310 ms, against a limit of 100. The portal has not passed every gate at a tenth of that size. Never run on Amazon S3. | README, performance |

## Core (guarantees, unless named)

| id | promise | a breach looks like |
|---|---|---|
| D1 | A commit reaches `live`, `applied` and the feed at the position that the source gave it. Positions are 1, 2, 3… (source). | A gap, a shared or different position. |
| D2 | Prefix covers feeds and DDL. | A column, name or truncation at the wrong position. |
| D3 | `40003` or a lost connection: once or never. Any other error, or a rollback: never. | A refused transaction shows, or half of an unknown one. |
| D4 | B6 holds across all query nodes, restarts, `query.agreement=off` and upgrades. | As B6. |
| D5 | After faults all catches up by itself; until then `status` names a cause and exits 1 (operating). | A lasting stall; healthy while over 30 s behind. |
| D6 | No promise rests on clocks; a pause anywhere or a late request does no harm (architecture). | Any breach after a pause or clock jump. |
| D7 | Service goes on with one source and one store node down, paused, cut off or wiped, and one apply and one query node left. Targets: 3 s without writes, 10 s stale. | Writes or reads stop. |
| D8 | Nothing is lost with any crashes, power cuts, one empty or old disk a group, or any loss of apply and query disks. | As B1. |
| D9 | Source away: reads go on, those by the source's privileges for `query.source_access_timeout`. Store away: cached reads go on, others get `57P03`, the source writes up to its bound. Apply away or paused: `live` stays fresh. | Hang, wrong error, stale `live`. |
| D10 | A query member returns by starting on the same machine with any folder. | Lasting `57P03` with all nodes up. |
| D11 | A source older than the mirror refuses writes; unproven voters wait; a replaced voter's old process is shut out (deployment). | A position used twice. |
| D12 | A full or slow leader hands over. A full disk loses nothing and is named (operating). | Stall; loss. |
| D13 | `pause apply` holds `applied` still, across restarts, until `resume` (help). | `applied` moves, or stays. |
| D14 | A missing or damaged file or cache block never reads as empty or wrong (architecture). | Wrong rows with no error. |
| D15 | Condemned objects and orphans are deleted after `tables.retention`, not before (format). | Early `72000`, other than D100's; garbage stays. |
| D16 | `verify` exits 1 exactly on a difference (operating). | False pass or alarm. |

## Reading (querying, unless named)

| id | promise | a breach looks like |
|---|---|---|
| D17 | A block or cursor has one position. `tidewater_position()`, the parameter status and `SHOW` give it; `tidewater_commit_time()` is that commit's time. | They disagree, or the data moves. |
| D18 | `min_position` reads include it, or wait until `statement_timeout`. | A lower position. |
| D19 | `max_staleness` reads get `55000` and never older data. | A commit acknowledged before that span is missing. |
| D20 | `read_when_cut_off` answers, never behind that connection's last read. | Goes back; `57P03`. |
| D21 | A query gets PostgreSQL 15's rows, names and types, or a clear error (`0A000`), bar the listed differences. | Another answer; `XX000`; a crash. |
| D22 | Text follows the source's collations (collations); sessions start with its settings; a bare name skips no unmirrored relation. | Differs from the source. |
| D23 | The feed has each change once, in order, up to the read's position, from `oldest_position`, for `changes.retention`. Deletes carry the key; a key change is a delete and an insert. | Missing, extra, early or reordered rows. |
| D24 | Maintained answers, key lookups, reused answers and shared scans equal a scan at the read's position; shapes never hold it back (maintained-queries). | As B2; `status` reports a differing shape. |
| D25 | An index never changes an answer; a lost one is rebuilt; one made by command stays; the budget holds (indexes). | As B2. |
| D26 | Writes get `25006`. Queries cannot reach files or settings. | They can. |
| D27 | Timeout, cancel and disconnect stop a query, even one waiting for the store. | It runs on. |
| D28 | `tidewater.status`, `nodes`, `shapes` and `queries` answer without the store. | Hang or error. |

## Built-in source (source)

| id | promise | a breach looks like |
|---|---|---|
| D29 | What it accepts means what it does in PostgreSQL at READ COMMITTED; the rest gets `0A000`. DDL rolls back. | Lost update, dirty read, other result. |
| D30 | Only the leader reads or writes (`25006`). A commit is on a majority when acknowledged; no row shows before it is durable. | A stale or vanished row was seen. |
| D31 | `53000` at `source.max_backlog` or `max_pending_rows`, through failover, restart and store outage; throttling from 75%. Reads, commits and rollbacks pass; writes resume by themselves. | Bound passed; stuck refusal. |
| D32 | Deadlocks get `40P01` in about 50 ms. Too large a statement gets `53200`. | Hang; node ends. |
| D33 | A damaged block fails the statement and is mended. | Wrong rows. |

## PostgreSQL as source (postgresql)

| id | promise | a breach looks like |
|---|---|---|
| D34 | B1 to B7 hold; the slot is confirmed only as far as the bucket holds; `current_position()` reads your writes. | As those. |
| D35 | A table under copy gives `55000`, then appears whole at one position. Copies survive crashes and hold no log. The feed gets one insert a row, after a `truncate` if it has older entries. | Partial table; repeats. |
| D36 | Each listed schema or partition change appears with its transaction or causes a new copy. New tables are mirrored. | Silent difference. |
| D37 | Every type, omitted large values and duplicates in keyless tables are kept. A huge row stops only its table. | Differing value; capture ends. |
| D38 | The guard gives `53000` at the bound, even while Tidewater is down. | Log grows; slot lost. |
| D39 | Restart or failover with the slot: capture goes on. Lost slot, restore or altered trigger: a new copy, in one commit at a higher position. Nothing is served before synchronous standbys have it. | Mixed histories. |
| D40 | A second capture node takes over within about 5 s; silent streams are reopened. | Stall. |
| D41 | Excluded columns never reach the bucket, even renamed or copied under that name; naming one is an error; an exclusion must match. | The value is in an object. |
| D42 | `check` changes nothing; `uninstall` undoes everything; the application's SQL, dumps and subscribers work, bar the listed cases. | Leftovers; broken DDL. |
| D43 | Owners' functions never run as Tidewater's role. | They do. |
| D44 | The audit repairs differences, and takes no traffic for damage. | Needless copy; none. |
| D45 | Large transactions take bounded memory and let others pass. | Out of memory; stall. |

## Store (store)

| id | promise | a breach looks like |
|---|---|---|
| D46 | Create, get, list and delete are linearizable, 404 included. One racing create wins. | Two winners; stale answer. |
| D47 | An acknowledged PUT is on two nodes, soon three; repair, scrub, add and drain lose nothing. | Lost object. |
| D48 | No wrong bytes; damage is 503, never 404. Checksums are verified. | Either. |
| D49 | Requests need a signature; the reader key cannot write; other operations get 501. | Accepted. |
| D50 | One surviving disk and two empty ones recover all that it holds. | Loss; no start. |
| D51 | `up` refuses a bucket without `If-None-Match` or ordered listing (postgresql, deployment). | Accepted. |

## Iceberg (iceberg)

| id | promise | a breach looks like |
|---|---|---|
| D52 | A catalog sees all tables at one applied position, which moves only with `warehouse=moving` (see D87). Spark and PyIceberg get `applied`'s rows and feeds. | Mixed or older position; other rows. |
| D53 | Read-only. Its keys open one table at one position, and end within a second of a revoke, new token or removal (but see D89). Dropped columns are zeros. | They open more, or last. |

## Access (querying, deployment, operating)

| id | promise | a breach looks like |
|---|---|---|
| D54 | A user reads only granted tables and feeds (`42501`); others are out of catalogs. Grants follow renames. For tables with row security or column privileges, see D93. | Any leak, also through cached answers. |
| D55 | Grants and passwords work at once; a revoke reaches open connections in about a second; changes never overwrite each other. | Old access lasts. |
| D56 | Only the owner sees problems and shapes' text, or stops others' queries. Status pages show no rows. | Leak. |
| D57 | Off loopback every port has TLS and a credential, bar `/health`. Files and logs are private. | Open port or file. |

## Limits and operation

| id | promise | a breach looks like |
|---|---|---|
| D58 | Past a limit a query gets `53200`, `53000`, `53300`, `54000` or `54001`, and the node lives (querying). | Node ends; others fail. |
| D59 | Dashboards do not wait for heavy queries; users share lanes (querying). | Starvation. |
| D60 | With no apply node, query memory stays bounded (operating). | Out of memory. |
| D61 | A node refuses a folder in use, or changed voters. `down` stops what `up` began. Nodes can be added, replaced and restarted under traffic (deployment). | Two on one folder; any B breach. |
| D62 | Settings do what settings.md says; `demo` and `scripts/test` run from a checkout (README). | They do not. |

## Upgrade (CHANGELOG, operating, format)

| id | promise | a breach looks like |
|---|---|---|
| D63 | A release opens all that earlier ones stored; an older one refuses a newer format and says so. | Failure; misreading. |
| D64 | In the changelog's order, under traffic, all promises hold and `live` stays fresh. | As B1 to B6. |
| D65 | Capture updates what is installed in PostgreSQL with no new copy (bar releases before 15.13, 16.9, 17.5). | A copy; missed changes. |
| D66 | What the changelog lists as fixed stays fixed. | It recurs. |

## Added after 0.3.0

| id | promise | a breach looks like | where |
|---|---|---|---|
| D67 | A `read_when_cut_off` read is never ahead of other sessions' later reads, unless its node has reached no member since it started. | A later read is behind it. | guarantees |
| D68 | A view gives the source's answer, or `0A000` for a listed reason, which `tidewater.views` shows. | Other rows or columns; a refusal for no listed reason. | views |
| D69 | DDL on a view, or on what it reads, shows at its commit. The listed kinds give `55000` for some seconds. Its owner's privileges, comments and foreign keys follow after some seconds. | A view and its rows at different positions; lasting `55000`. | views |
| D70 | A view reads with its owner's privileges (`42501`), or with `security_invoker` its reader's, also through another view. One over an excluded column is refused. | A hidden row or column shows. | views |
| D71 | Under `security_barrier` no condition of the reader's sees a hidden row. | An error quotes one. | views |
| D72 | A view's grant follows a rename and `CREATE OR REPLACE`, and ends with `DROP VIEW`. A foreign key shows only with grants on both tables. | A leak; a lost grant. | views |
| D73 | A schema's grant covers what is in a schema of that name. A feed is granted apart, and revoked with its table. A grant by name outlasts a new copy. | A leak; a lost grant. | querying |
| D74 | After `query.access_timeout` a node that is cut off from a working store serves only the owner. It serves on while the store is away for everybody. | A revoked user reads on; `57P03` in an outage. | querying, CHANGELOG |
| D75 | Until capture has described a PostgreSQL source, reads wait 30 s and get `55000`, unless `query.before_description = serve`. | Text in byte order; `--all` opens row security. | settings, CHANGELOG |
| D76 | Deleted rows, old values and dropped columns leave target files, indexes and key runs within `tables.purge_within`, and the feed within four thirds of `changes.retention`, while apply runs. | The value is in an object later. | operating |
| D77 | A feed is whole across its pages, and a page's objects stay until it expires. | As D23; a missing file. | format |
| D78 | Heavy queries run in a worker. Its death restarts them, or gives `53200`, and spares the node. It ends with the node, stays within its stated memory, and is ended 15 s after an ignored cancel. | The node ends; an orphan; repeated or missing rows. | querying |
| D79 | Totals that all nodes work out, in child processes, equal one node's scan. | As B2. | querying |
| D80 | A statement maintained in parts, or started from a checkpoint, equals a scan. Another node takes over a build after 30 s of silence. Any checkpoint may be deleted, and only its release reads it. | As B2; a lasting wait. | maintained-queries, format |
| D81 | Behind a load balancer a cancel request may reach any node. A node is healthy only once it is warm, within 15 s. With `haproxy.cfg` a silent node's clients are moved. | A query runs on; clients hang. | deployment |
| D82 | `pg_dump` holds the granted tables at one position. `postgres_fdw` imports schemas and gets right answers. | Mixed positions; a dump that does not restore. | querying |
| D83 | Channel binding and `sslnegotiation=direct` work. | A refused client. | querying |
| D84 | A rewritten column, or an attached partition under copy, gives `55000` to exactly the reads that could meet it, and Iceberg refuses the table. Its rows reach the feed as updates or inserts. | Old values; missing rows. | postgresql |
| D85 | A renamed enum label changes its rows at that commit, in the feed too, also for writers that were open. | An old label. | postgresql |
| D86 | Decoding on several connections, or on a standby, gives the same commits. If it fails, the stream goes on. | As B1 to B3. | postgresql |
| D87 | A moving Iceberg catalog never mixes positions in a query (`PositionMoved`), and nothing stays old unnoticed (`VersionExpired`). It outlasts its node's restart. | Mixed or frozen data. | iceberg |
| D88 | A signed request opens one large file of a granted table: never a pack, or a file with a dropped column. Readers get no keys to the bucket. | Another table's bytes; a write. | iceberg |
| D89 | Signing ends within a second of a revoke. What was signed stays good for 15 minutes. | It lasts longer. | iceberg |
| D90 | A follower of the built-in source may capture. The leader takes that back after 1 s of silence or 5 s of lag. | As B1 to B4, or B7. | source |
| D91 | Rows that share a key's first column are stored together, and no reader can tell. Older tables keep their layout. | As D29. | source |
| D92 | On separate machines one failed node costs 250 ms for other nodes' clients, 2 s for a query node's own, and 2 s without writes. These are targets, which the manual no longer states. | An unmarked miss. | [the journal](one-failed-node.md) |

## Added after 0.4.0

| id | promise | a breach looks like | where |
|---|---|---|---|
| D93 | A user reads a restricted table only by its role's policies and column privileges, unless granted `--unrestricted`. `--as-source` reads what the role may. | Another tenant's row. | security |
| D94 | Policies give PostgreSQL's rows on every route, also through views, functions and other policies. | As B2; an answer that was kept for another tenant. | row-security |
| D95 | `SET ROLE`, `SET LOCAL`, `set_config`, savepoints and `DISCARD ALL` act as in PostgreSQL. | A pooled connection keeps the last tenant. | security |
| D96 | No row of a commit is read under an older policy or privilege than that commit's. A read goes by the newest rule that its node knows, also in `applied`, blocks and cursors. | A revoked role reads on; a laxer policy. | security |
| D97 | Roles and memberships follow in a second or two, while capture publishes. A membership is checked for each statement. | A former member reads on. | security |
| D98 | No error and no `EXPLAIN` tells of a hidden row. Feeds, Iceberg and counts are only for those who may read all rows. | Any of them does. | row-security, security |
| D99 | A SQL function gives the source's answer, by its text at the read's position, or `0A000`. It needs `EXECUTE`, and takes no user past its grants. | Another answer; an old body. | functions |
| D100 | A feed outlasts a new copy and a change of type. A read with a lower bound gets every entry from there on, or `72000`. With the built-in source it gets that error if a table gave the name away after the bound. | A reader that silently differs from the table; a null for a value. | querying |
| D101 | After PostgreSQL and capture both restart, positions skip all that a lost history could have used. Nothing is copied, readers of feeds go on, and `min_position` still takes an LSN. | A position twice; a write that is not waited for. | postgresql |
| D102 | One slow or odd table stalls no other. A held table gives `55000`, and then has exactly the source's rows, with each change in its feed. | A part of its changes; a stall of all. | postgresql, capture |
| D103 | Once anything is excluded, new tables and columns stay out until they are allowed. Only ordinary tables are mirrored. | A copy of an excluded value; a table that reads as empty. | postgresql |
| D104 | Tenant runs and slices never change an answer: not for a parent that moves, is late or is missing, nor after `TRUNCATE`, a change of columns or a giant batch. | As B2. | indexes |
| D105 | Runs are chosen from policies and from queries, for children and grandchildren too. A kept slice touches no file. | Scans go on; a warm tenant waits for the store. | indexes |
| D106 | A file that is too wide for apply's heap stays out of the runs, and is scanned. | Out of memory; missing rows. | indexes |
| D107 | A dropped or excluded column leaves the runs within `tables.purge_within`. | Its value is in an object. | operating |
| D108 | An overloaded node refuses with `53000`, the costliest queries of the busiest tenants first. A burst or a slow store causes no refusal. | A wrong answer; a refusal on an idle node. | query-limits |
| D109 | A value that an update leaves out is read from the source only if the log proves that it has not changed since. | A later value at an earlier position. | postgresql |
| D110 | A tenant's owner never changes an answer: it reads at the query's position, with its settings, and by the rules that the asking node knows. If no owner answers, that node does. | As B2; another tenant's row; an error since an owner is away. | tenant-owners |
| D111 | A node that joins, stops or fails moves only its own share of the tenants. | All tenants go cold. | tenant-owners |
| D112 | Beside dashboards, lasting large work sets the last `query.analysis_nodes` aside. They hand their tenants over, take any connection, and take tenants back when idle or when two others are missing. A silent one delays a query by 5 s at most. | As B2; a lasting wait; tenants with no owner. | tenant-owners |
| D113 | A spread query has the answer of one node. Another node runs a part whose node dies or is slow. All parts stop with the statement. | A part missing or doubled; mixed positions. | spreading |
| D114 | Apply nodes share index builds, and another takes up a stopped one's work after 12 s. | Missing rows; a build that never ends. | indexes |
| D115 | With five query nodes, any two can be silent and no other waits. If three members die together, reads get `57P03`. | As B6; a stall. | guarantees |
| D116 | Only a slow query node sheds its clients, and only one at a time. A node that is told to stop gives transactions 5 s. | Connections lost with no fault. | cluster |
| D117 | `as_of` shows exactly that position within `tables.retention`, on any node, by the newest privileges, or gives a listed error. | As B2; an old row undoes a revocation. | querying |
| D118 | A materialized view has the rows of its last refresh at the read's position, or gives `55000`. Other tables stay fresh during its copy. | The old rows after a refresh; a part of the new ones. | materialized-views |
| D119 | It is always restricted, and stays out once anything is excluded, unless it is allowed by name. | It shows what a policy or an exclusion hides. | materialized-views |
| D120 | A policy's PL/pgSQL helper gives PostgreSQL's rows and errors, `RAISE` and `EXCEPTION` included, or `0A000` for a listed reason. | A skipped guard; another tenant's row. | row-security |
| D121 | Once a node has not heard from capture for `query.source_access_timeout`, reads that go by a role get `55000`, and Iceberg 503. The owner, ordinary grants and `--unrestricted` are served. Reads resume by themselves. | A revoked role reads on; the owner is refused; a lasting `55000`. | security |
| D122 | `NOLOGIN`, `VALID UNTIL` and a lost `CONNECT` lock an `--as-source` user out, on open connections too. | It reads on. | security |
| D123 | The companion gives the source's answer at one position, by the user's policies, or `0A000`. It reaches no file or network. Temporary tables end with their session. | As D21 or D94; another session's table. | companion |
| D124 | The mirror's own views change by whole transactions, on all nodes, and never reach the source. The source's policies apply to their readers, unless granted `--unrestricted`. | Half of a change; a leak. | own-views |
| D125 | A user sees only its own sessions and statements, on all nodes. | Another user's text. | activity |
