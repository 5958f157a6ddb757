# An independent check of the promises

Before each release the claims are listed afresh from the promises and the user documents, independently of the code, and held against [the checker](chaos.md):
would a recorded history show a breach? This page begins with the trial of 0.5.0's guides. It then has [the check of 0.3.0](#the-check-of-030), then [the last one of 0.2.0](#the-claims), [an earlier one](#the-earlier-check-of-020), and then [0.1.0](#the-check-of-010).

## Following the guides of 0.5.0

Each guide was followed once, with the tarball of `d45a50b4`, and for the upgrades that of `1ecfee45`. The host was a new Debian 12 container under `systemd-nspawn`, with systemd 252 and the unit as shipped.
The guide's host names were addresses of that one container, so TLS was on. The store was MinIO, and heaps were set small. The machine's 32 cores had a load of 75 to 250 from other work, so no time here is a measurement.

| guide | what was done | result |
|---|---|---|
| Deploying | Six units, an excluded column, HAProxy and the companion. A query node was killed, an apply node wiped, the bound raised with the store away, and a mirror removed. | `systemd-analyze verify` and `verify` passed, and systemd restarted the killed node. |
| Migrations | `USING`, a wider type, a rename, a new key, `VACUUM FULL` and a withheld column, beside 50 commits a second. | Each cost what the guide says. |
| Upgrading PostgreSQL | A restart, and `pg_upgrade` from 15 to 18. | `verify` passed, and the excluded and withheld columns stayed out. |
| Failing over | To a standby with the slot. Then back without it, by way of two primaries. | Only the second needed a copy, and `verify` passed after each. Of 1,595 reads through HAProxy since the major upgrade, none failed, went back or showed part of a transaction. |
| Upgrading from 0.4.0, PostgreSQL | Six nodes in turn, under 0.4.0's `chaos --config --rate 40 --dashboards`. | All 16 checks and `verify` passed: 11,807 commits and 42,393 reads. |
| The same, built-in source and store | Ten nodes in turn. | The same: 13,102 commits and 30,038 reads. |
| README | `demo` and the status page in Chromium, from a fresh clone of `004a2e24`. | Both worked. |

| finding | outcome |
|---|---|
| With a standby of `synchronized_standby_slots` away, `status` said for eight minutes only that no changes came. | It names the slot, and what to do. |
| `status` advises `down` and `up`, which would take the nodes away from systemd. | Commands leave the unit's cluster to `systemctl`. They read the unit's file, since a mark in a node's folder would be lost with the folder. |
| An interrupted demo printed a screen of connection errors. | It ends quietly. |
| With the failover guide's URL, `psql "$TIDEWATER_SOURCE_URL"` reached the standby. | The URL has `target_session_attrs`. |
| With an exclusion, `postgres install` refuses after a major upgrade until `source.revision` is raised. | The guide has that step. |
| The guides said that the mirror answers throughout a new copy, though reads under the source's privileges stop after a minute. The reference said that sums of floats are never maintained. | Corrected. |
| `scripts/test quick`, pinned to 8 of the busy cores, failed in `TransportTest`: a wiped member had not caught up through a snapshot of 256 MB after 60 s. The five modules that depend on it were then skipped, and all others passed. | Open. The load is the likely cause, but that was not shown. |
| `ArchiveIT` failed in one of three runs, because the source changed its leader while the demo loaded its tables. | Each step of the load is tried again. |

Not tried: separate machines, AWS, and adding or removing a node.

## The check of 0.3.0

It had two rounds, since much changed after the first. None of their runs showed a wrong answer, a lost or repeated commit, or a position that went back. A separate run on 12 machines did find the last: see [the findings](#findings-in-030).
Six failed `fresh`: five after a restart of all nodes on an overloaded machine, and one on two cores.

### What 0.3.0 promises

The five promises stand, with their 16 checks. `--dashboards` sends nine forms of panel, with literals and with parameters, and works out each answer from scratch in the model. `--note-bytes` makes the values large.
The first round listed these claims.

| claim | check |
|---|---|
| Query nodes order reads among themselves, and no position goes back. | `monotonic`, with 2 to 4 query nodes and about 80 panels a second offered to each |
| Dashboards go on while the store is away. | Panels counted in the histories, and a read after 45 s without the store |
| Ordinary stops, kills and restarts need no operator. | `progress`, and five orders of stopping, killing and wiping both query nodes, after which only one was started |
| A maintained aggregate, join or top-N, a key lookup and a spread scan give the answer at the read's position. | `prefix`, on panels. The nodes' counters show that each path answered. Spread scans ran only in seed 403. |
| An index never changes an answer. | `prefix`, with an index made by command, which `EXPLAIN` showed in use. A script compared an automatic one with PostgreSQL. |
| The column layout, the disk cache that outlasts a restart, and the source's new commit path lose nothing. | All checks, with power losses and old disks |
| PostgreSQL: values that an update omits are kept, without `REPLICA IDENTITY FULL`. | `prefix`, with values of up to 4,000 bytes |
| PostgreSQL: a partition comes and goes at its commit, and a detached one is copied. | A script created, attached, detached, truncated and dropped partitions beside the runs, and kept their count and sum in another table. About 1,450 reads compared the two. |
| PostgreSQL: the guard refuses writes at the bound, and the audit takes no traffic for damage. | Writes were refused at the bound in seed 402. The logs of three runs were searched, and had no repair. |
| 0.2.0 upgrades under traffic, in the changelog's order. | All checks under `chaos --config`, and then `verify` |

The checker's tables have keys of one column, and no views or partitions. So the second round added a **second workload**, with a model of its own: six writers share orders in a table keyed by order and line,
and every answer is compared with a replay of the commits up to its position. It checks Durable, Once, Prefix, the order of reads and the source's last state, but not Fresh.

| claim since `f873adc3` | check |
|---|---|
| The built-in source's packs of rows and sharded locks lose nothing. | The second workload, with range updates, moved keys, hot rows, rollbacks and transactions past 1 MB, while source nodes were killed, paused and wiped |
| A follower may capture, and the leader takes that back. | All checks, with `source.follower_capture_rate = 30`. The logs show five or six appointments in each fault run. |
| The rewritten maintained queries give the answer at the read's position. | `prefix` on panels, and the second workload |
| A restarted node starts a shape from its checkpoint. | A sum over 52M rows under updates. The logs show nine starts from checkpoints, and all 5,535 answers were right. |
| Heavy queries and shares of scans outlive their child processes. | Totals and groups of 1.2M rows with a memory cache of 4 MB. In seed 523 all children were killed five times, and no query failed for it. The kills were not timed to hit a query. |
| A feed is whole once its metadata is paged. | A table was truncated 1,025 times, and its feed read throughout. A query node then held 7 pages. |
| PostgreSQL is decoded on several connections. | All checks, with `source.catch_up_backlog = 2MB` |
| PostgreSQL: a view changes, and a partition comes or goes, at its commit. | The second workload beside `chaos`, with 16 replaced views and 28 partitions detached, attached, truncated or dropped |
| An Iceberg catalog moves, and no query mixes positions. | PyIceberg read two tables through one open catalog, at up to 71 positions a run. |
| Deleted rows, old values and dropped columns leave the bucket. | With `tables.purge_within = 90s` and one kill of apply, 60 such values were in MinIO's files after 60 s and none after 76 s. All 20 values that should stay did. |

The scripts were not kept. Both checkers can fail. A history with a changed panel, a lost commit, a doubled one, a lowered position or an unexplained error failed `prefix`, `durable`, `once`, `monotonic` and `read_errors` in turn.
The second workload caught a changed sum and a missing row.

### Runs of 0.3.0

All ran once, for 2 to 6 minutes, on one shared 32-core machine. In the second round PostgreSQL was mirrored into MinIO, and `chaos` had `--isolate` where it caused the faults. The last commit checked is `e82029b5`.

| commit | cluster | seed | faults | commits | panels | load average | result |
|---|---|---|---|---|---|---|---|
| `a559d9b9` | Built-in source | 501 | 11 | 10,259 | 10,619 | 100 to 210 | Failed `fresh`. |
| `a559d9b9` | PostgreSQL 18 | 502 | 21 | 18,823 | 9,716 | 100 to 210 | Passed. |
| `a559d9b9` | Second workload, built-in source | 503 | 6 | 15,429 | | 60 to 150 | Passed. |
| `a559d9b9` | PostgreSQL 15, faults of it, capture and apply; both workloads | 504 | 24 | 16,295 and 18,985 | 26,156 | 50 to 110 | Passed. |
| `a559d9b9` | Second workload, 52M rows, faults of query nodes | 505 | 5 | 30,899 | | 50 to 120 | Passed. |
| `a559d9b9` | Upgrade, PostgreSQL 15 | 511 | | 18,803 | 19,001 | 50 to 150 | Passed. |
| `a559d9b9` | Upgrade, built-in source, second workload | 512 | | 28,280 | | 60 to 110 | Failed, by a mistake in the script: two reads on 0.2.0 saw its first load under way, rightly, and the model began after it. The other 18,444 were right. |
| `b8e6e131` | Second workload, built-in source | 507 | 9 | 26,526 | | 40 to 120 | Passed. |
| `c90695db` | Built-in source | 521 | 13 | 13,972 | 11,246 | 100 to 210 | Failed `fresh`. |
| `c90695db` | PostgreSQL 18, both workloads | 522 | 17 | 15,558 and 13,710 | 3,130 | 100 to 210 | Passed. |
| `c90695db` | Second workload, built-in source | 523 | 14 | 25,835 | | 40 to 160 | Passed. |
| `c90695db` | Upgrade, built-in source | 531 | | 18,413 | 14,924 | 135 to 200 | Passed. The store nodes restarted as traffic ended. |
| `c90695db` | Upgrade, PostgreSQL 18 | 532 | | 13,267 | 5,221 | 135 to 200 | Passed. |
| `c90695db` | Three kills of all nodes, beside 0.2.0 with the same; no panels | 524 | 3 | 1,094 | | 80 to 200 | Failed `fresh` after the third. 0.2.0 passed. |
| `c90695db` | `bench failure` at 6,000 commits/s; the source's leader killed, and paused | 525 | 2 | about 660,000 | 600 | 50 to 160 | Passed every gate. A follower captured at the default rate. |
| `409a1511` | Built-in source | 541 | 7 | 5,699 | 13,087 | 60 to 90 | Passed. |
| `409a1511` | PostgreSQL 18 | 542 | 13 | 9,473 | 14,712 | 60 to 90 | Passed. |
| `409a1511` | Upgrade, PostgreSQL 15 | 543 | | 9,723 | 5,465 | 80 to 110 | Passed. |
| `e82029b5` | Partitions and pauses of 3 query nodes | 551 | 12 | 7,429 | 2,913 | 70 to 310 | Passed. |
| `e82029b5` | PostgreSQL 18; it drew no partition | 552 | 7 | 8,981 | 552 | 70 to 310 | Passed. |

Each upgrade ended with `verify`, which passed.

A second, separate check ran `chaos --config --dashboards` twice on 12 machines, at `dcf215ad`, with power losses, partitions, pauses, kills, wiped disks, lossy links and clock jumps.

| seed | commits | reads | result |
|---|---|---|---|
| 9101 | 30,969 | 67,051 | Failed `monotonic`: five reads were behind an earlier one with `read_when_cut_off`. |
| 9102 | 85,881 | 77,926 | Passed. |

The first round used the built-in store throughout, and had no panels in seed 404.

| commit | cluster | seed | faults | commits | panels | load average | result |
|---|---|---|---|---|---|---|---|
| `22eac5c7` | Built-in source, 3 query nodes | 401 | 15 | 10,947 | 17,587 | 120 to 390 | Failed `fresh`. |
| `22eac5c7` | PostgreSQL 18 | 402 | 16 | 10,522 | 7,151 | 190 to 390 | Failed `fresh`. |
| `22eac5c7` | Upgrade, built-in source | 411 | | 13,336 | 20,008 | 50 to 270 | Passed. |
| `22eac5c7` | Upgrade, PostgreSQL 15 | 412 | | 9,977 | 11,778 | 100 to 270 | Passed. |
| `111084ef` | Faults of 4 query nodes, with a memory cache of 2 MB | 403 | 25 | 28,287 | 35,392 | 25 to 85 | Passed. |
| `111084ef` | Faults of source and store nodes | 404 | 15 | 41,974 | | 25 to 85 | Passed. |
| `111084ef` | PostgreSQL 15, faults of capture and apply | 405 | 29 | 15,157 | 20,685 | about 45 | Passed. |
| `d69685ce` | Built-in source, 3 query nodes | 401 | 18 | 11,142 | 19,509 | 80 to 150 | Passed. |
| `d69685ce` | PostgreSQL 18 | 402 | 18 | 11,360 | 12,393 | 70 to 150 | Passed. |
| `d69685ce` | Upgrade, built-in source | 413 | | 12,143 | 22,313 | 35 to 90 | Passed. The last store node restarted about when traffic ended. |
| `d69685ce` | Upgrade, PostgreSQL 18 | 414 | | 7,912 | 13,053 | 35 to 90 | Passed. |

On `d69685ce`, an automatic index on 1.5M rows went through seven kills of apply, query, capture and store nodes. All 45 answers equalled PostgreSQL's, and 41 came through the index.
A first try built no index. Its table had three narrow columns, so the index probably did not fit the budget.

### Findings in 0.3.0

| finding | evidence | state |
|---|---|---|
| After a restart of all nodes on an overloaded machine, `live` was over 30 s behind. | Seeds 401, 402, 501, 521 and 524; `status` named a cause. In 521 it took 36 s: 13 s to start Java, 4 s to elect, 8 s to replay the source's log, 5 s to check its history and 5 s for the first batch. With seed 524, side by side, 0.2.0 was healthy 27, 28 and 32 s after three such restarts, and `c90695db` after 29, 31 and 36 s. At a load of about 75, seed 541 took 15 s. | Not changed. The load is the likely cause, though this release was 1 to 4 s slower in that one comparison. No run had an idle machine. |
| Two cores no longer carry `ChaosIT`'s faults, even with five nodes. | On two cores that other work shared, recoveries took 86 and 106 s, and `fresh` failed. Answers were right. | Not changed. This release removed [the tuning for that](two-cores.md). |
| Dashboards can stop if a member fails while the store is away. | Seed 401 showed no panel in one such outage of 11 s, and 2,186 in another of 13 s. | As documented: leaving a member out takes the store. |
| A node that was left out needs the operator if the last member then dies. | Kill one of two query nodes, kill the other, start the first: `57P03`. `forget-query-nodes` mended it in a second. | As documented. |
| Memberships change often, and are never deleted. | Seed 403 wrote 173 in 5 minutes, some while no fault was in force. The simulation's check for garbage exempts them. | Not changed. Each is one small object. |
| A read with `read_when_cut_off` could be ahead of later reads on other nodes. | Seed 9101 on 12 machines, at `dcf215ad`, failed `monotonic` with three query nodes cut off from each other. The runs above missed it. | Fixed in `08026503`, except on a node that has reached no member since it started. Seed 551 then passed; the run on 12 machines was not repeated. |
| Memberships also change often after a restart under load. | In seed 501 two query nodes wrote 15 in 12 s. | Not changed. |

### Tests changed for 0.3.0

| change | finding |
|---|---|
| `OpenTransactionsTest` sets `REPLICA IDENTITY FULL` for its interleaved transactions. | Looser: the default identity went untested there. They now run under both. Only `FULL` still promises that nothing is read twice. |
| `CrashIT` and `ChaosIT` are skipped on fewer than 8 cores. | Looser there. `CrashIT` runs everywhere again, and passed on four cores. `ChaosIT` stays skipped; its seed, load and limits are unchanged. |
| The differential test of maintained queries fell from 40 rounds to 24. | Looser. It has 40 again. |
| That test draws no `LIMIT` over an aggregate that can fail. | Narrower, and kept: PostgreSQL's own outcome there depends on its plan. No test has that pair. |
| `IndexingTest` allows 12 runs, and allowed 8. | Looser, and kept. Merging by fours leaves up to three in each tier. It bounds cost, and the rows must still be exact. |
| The test of a shape that does not pay waits for its upkeep, and no longer for a hit. | As strict: it must still be built, and dropped for that reason. |
| `CopyUnderFaultsTest` draws its rate and workers, sometimes keeps capture's disk, and replays the feed. | Stricter. |
| PostgreSQL's `RecoveryTest` and `CopyTest` wait for counts of copied rows. | As strict or more: the crash comes earlier, under the same bound on rows read again. |
| `SecondNodeTest` expects a standby with no problem. | As strict, for the new behaviour. |
| `AuditTest` renames a label that no row has. | Stricter: only the look at the catalog can find it. |
| `MirrorIT` expects `1.0` and allows `# HELP` lines. | As strict. The changelog names the new format. |
| `MirrorFollowerTest` damages every cached block, and accepts two or more. | As strict. |
| `ReplicaTest` demands that its faults took place. | Stricter. |
| The simulation | Stricter: it has more faults, and checks the order of reads that scan nothing. Its operator forgets members only if none can return. Memberships are exempt from the check for garbage. |
| The checks of `tidewater chaos` | Unchanged, until panels were added. |

These changed after `f873adc3`.

| change | finding |
|---|---|
| `chaos` accepts `VersionExpired` in place of HTTP 410. | As strict. It never reads a catalog that moves; `IcebergIT` and the second workload do. |
| The simulation | Stricter: it pages feeds and purges, and demands that pages expire. The new draw changes what each seed does. |
| `ChaosIT` and `CrashIT` | Unchanged. `ChaosIT` is still skipped on fewer than 8 cores, so a run of the tests there has no chaos on a real cluster. Where it runs, it is as strict. |
| The simulation's check for garbage | Stricter: [memberships must cease, and pins keep their length](bugs/p12-memberships-pile-up.md). |
| `SpreadScanIT` kills the child processes, and the differential test of maintained queries also builds in pieces and with a tiny cache. | Stricter. |
| The benchmark's check of totals asks for at most 16 ranges, where it asked for each block. | Slightly coarser. Every row is still counted. |
| `IcebergIT` compares all types and feeds in one read, where it did in each, and adds reads through a catalog that moves. | Narrower in the first, and stricter in the second. |
| `CachedBytesTest` protects 3 MB of recent files in 8 MB, and protected 5. | Looser, as is the product: they now keep half of the disk cache. |
| `UpkeepTest` expects a new copy for a hash of `numeric`, and no longer of `int`. | As strict. The `int` case now needs no copy, and has its own test. |
| `InstallationTest` and `UnusualDatabasesTest` hide a table with a materialized view. | As strict. Views are now mirrored, and the second also demands the view at its commit. |
| The dialect's comparisons run PostgreSQL with `autovacuum = off`. | As strict: the queries and the demand for equal answers are the same. Two of them have an answer that depends on PostgreSQL's plan. |

### Not checked in 0.3.0

- Fresh after a restart of all nodes on an idle machine.
- The fence around a replaced voter whose old process still runs. No recorded run had one.
- Under faults: a repair by the audit, tables without a key, a first copy of a large table, refilled columns, renamed enum labels, and decoding on a standby.
- Packs of rows through a power loss, a partition or an old disk. The expiry of a feed's pages, outside the simulation.
- Spark, remote signing, grants and a load balancer.
- The fix of cut-off reads on several machines.
- `long_pause`, Amazon S3, and the simulation beyond its own test's seeds.
- Panels on types other than integers, or in a `REPEATABLE READ` block.
- Loads near the peak, and runs longer than six minutes.

## The claims

From here to [the earlier check](#the-earlier-check-of-020), this is the last check of 0.2.0.
Those listed [for 0.1.0](#its-claims) and [earlier for 0.2.0](#claims-added-then) still stand, with their checks. These had none on a real cluster, or too weak a one.

| claim | check | before this review |
|---|---|---|
| A node that is paused until cleanup has overtaken it does no harm. | The new fault `long_pause`, under all checks | The longest pause was 30 s, which seldom outlasts a retention of 20 s and then a floor, and never a [pin](pins.md) of 128 slots. |
| With one node of each role out, the cluster keeps working. | `serving` | Few faults lasted the 20 s that it needs. A `long_pause` lasts at least 80 s. |
| A paused or dead query node keeps only its last pin's slots in the bucket. | A script, not kept, that listed the bucket every 16 s | Only the simulation checked it. |
| Reads do not go back during an upgrade, while cleanup still ignores pins. | `monotonic`, and a test in `MirrorFollowerTest` | Nothing. Reading the code for it found [a bug](#what-failed). |

## Runs

These ran commit `776d0bf`, once each, on AMD EPYC virtual machines. No run had a wrong answer, a lost commit or a repeated one.
Runs on one machine had 8 cores and `--isolate`, and caused faults for 9 to 12 minutes. Their slowest recovery took 11 s.

| cluster | seed | faults | commits | result |
|---|---|---|---|---|
| One machine, all kinds of fault; 302 had 5 store nodes, and 303 no `long_pause` | 301, 302, 303 | 208, of which 9 long pauses | 167,002 | Passed. |
| Faults of query and apply nodes | 304 | 34, of which 10 long pauses | 144,184 | Passed. |
| Crashes, partitions and lost disks of source and store nodes | 305 | 75 | 134,210 | Passed. |
| PostgreSQL 15 into MinIO | 321, 323 | 183, of which 26 crashes of PostgreSQL | 99,166 | Passed. |
| PostgreSQL 18 into MinIO | 322 | 123, of which 13 such crashes | 64,160 | Passed. A first start had no server, since we had installed it wrongly. |
| Ten 2-core machines with TLS, for 10 minutes | 331 | 8 power losses, of which one hit all nodes and 3 left an empty disk; 5 partitions, 4 pauses | 103,967 | Passed, and so did `verify`. |
| The same | 332 | 4 power losses, 2 machines replaced, 2 partitions, 2 pauses, a lossy network, a slow disk | 104,507 | Passed, and so did `verify`. |
| The simulation | 100,000 to 109,999 | | | [One seed failed](#what-failed) `FRESH`. |

Seeds 321 and 322 set `source.catch_up_backlog` to 2 MB, so that faults met the parallel catch-up. PostgreSQL's log shows 250 and 393 starts of its temporary slots, and none for seed 323.

In each run on ten machines, one query node was paused and the other cut off from the store, for 105 to 120 s with `tables.retention` at 20 s. Each time the node found that cleanup had overtaken it, and loaded the logs again.
In seed 331 one was also dead for 100 s. That run wrote 2,237 entries to the metalog and 1,219 to the version log. The listings never showed more than 288 and 259 of them, nor more than 8 pins, and the last had 59, 123 and 6.

### After the last change

`9903308` changed how many lookups apply keeps under way, and no test. These ran that commit once each, side by side on 16 cores. The clusters had `--isolate`, drew from every kind of fault but `postgres_crash`, and started none after 210 s.

| cluster | seed | faults | commits | result |
|---|---|---|---|---|
| One machine, 8 cores | 341 | 25, of all 15 kinds | 19,097 | All 16 checks passed. The slowest recovery took 9.6 s. |
| The same | 342 | 14, of 10 kinds; two long pauses took most of its time | 23,152 | Passed. The slowest recovery took 9.8 s. |
| The simulation | 100,000 to 109,999 | | | All passed, with 611,033 versions and 262,479 reads checked. |

The other runs and the upgrades were not repeated.

### Upgrades from 0.1.0

| mirror | result |
|---|---|
| Node by node under `chaos --config`: apply, query, source, store (seed 311, 40,965 commits) | All checks and `verify` passed. |
| Query nodes first, and one of them paused for 85 s while 0.1.0's cleanup deleted its pinned slots (seed 312, 50,373 commits) | All checks and `verify` passed. The paused node loaded the logs again. |
| Kestrel from 3M rows, killed with 636,000 changes and a new column pending and a transaction open | Every table and feed gave the same count and sum in `live` and `applied` before and after. `verify` passed, before and after apply resumed. |

Pins pile up while 0.1.0 does the cleanup: there were 15 after two minutes. The first cleanup of 0.2.0 removes the old ones.

## What failed

**A paused query node could trust a pin that nobody honoured.** We found it by reading, and a test then showed it. A node reads the floor if it has been silent for 5 s, in case cleanup ignores its pin:
that of 0.1.0 does, and so does any once a second node has taken the same name. The 5 s counted from when a reply was handled. A node that was paused with a request for the floor in flight took the old reply for a fresh one,
and could then take a deleted slot for the head, so that a read went back. Since `d11b70c` they count from when the request that found the head was sent, by both of the node's clocks.
What remains is a pause of longer than `tables.retention` that both clocks miss, during an upgrade or beside such a twin. With cleanup of 0.2.0 and distinct names, we found no order of events that breaks a pin.

**Seed 101954 of the simulation caught up too slowly.** At `776d0bf` its target tables took 46 simulated seconds, and the limit is 30. It has no key cache, and 4,000 bytes of memory for a task.
Lookups read only as many indexes and keys at once as fit in that memory, so apply waited for the store twice for each file in turn. A real node has at least 16 MB for a task. With the deadline lifted, over the same 10,000 seeds:

| lookups | catch-ups over 10 s | the longest |
|---|---|---|
| At `776d0bf` | 23 | 46 s |
| Without those two bounds on memory | 9 | 20 s |
| As at `5293832` | 11 | 20 s |

Our first guess, the bound on requests in flight alone, was wrong: without it the seed still took 46 s. `9903308` fixed it by giving both bounds a floor: a wave has room for at least 8 files, and for 4 reads at once.
The test is as it was, and [all 10,000 seeds pass](#after-the-last-change). The floors change only how reads are grouped, so no result can differ.

**At `9903308`, apply could run out of a small heap on huge rows.** A lookup reads a row group from its first key column to its last, with any value between them, and the floor allowed 4 such reads whatever their size.
We loaded ten rows of random bytes into `t(a bigint, v bytea, b bigint, primary key (a, b))`, restarted the cluster, and had apply delete nine. Each case ran once.

| a value | `apply.heap` | with the lookups of `776d0bf` | at `9903308` |
|---|---|---|---|
| 30 MB | 256 MB, the least that `auto` gives | Applied. | Applied. |
| 60 MB | 512 MB | Not run. | Applied. |
| 60 MB | 2 GB for the load, then 256 MB | Applied. | Out of memory in the delete. |
| 60 MB | 256 MB | Out of memory in the load, and again after a restart. | The same. |

The apply node then exits, and `status` says that it is down. `live` kept up.

`cd8cb9f` takes the floor on reads away again, so they are bounded as at `776d0bf`. The wider waves of files are enough: the same 10,000 seeds pass, and so did chaos seed 343, with 25 faults and 17,530 commits.
Those two runs were made by the change's author, and the table's cases were not run again. Its last row is not fixed, and [the manual](../docs/guides/troubleshooting.md) names it.

## Changes to tests

These are all the changes to existing tests and checkers from `5293832` to `776d0bf`. The rest only add cases.

| change | finding |
|---|---|
| The simulation's demand that all garbage goes excepts each node's last pin on each log, and its slots. | Looser by what the design must keep, at most 12 slots for each. Older pins must still go. It takes a pin's range from its name, so it would not notice one that is too long. |
| Half of its seeds pin, and the rest do not. | The same checks hold both. The choice is drawn last, so a seed keeps its limits but has other traffic and faults than before. |
| One of the two followers in `MirrorFollowerTest`'s race of real threads pins. | As strict, and both ways now race each other. |
| `QueryEngineTest`'s two heavy threads became one and a spare one. | The same assertions. |
| The differential test and `DialectIT` gained `idioms.sql`, and the test's engine functions that return structs. | Stricter: every one of those queries must be answered alike. |
| `AttemptsTest` and `KeysTest` follow changed signatures. | The same assertions. |

Reading the other changes to consensus, the log, capture, apply, the store's copies and PostgreSQL's catch-up showed no fault. The new Parquet encoders and the dialect were not read; the runs and their own tests cover them.

## Not checked

- `source.max_pending_rows`, and the rollback of an open transaction that holds the log. `BoundsTest` covers the source's bounds without faults.
- Dropping or renaming a table, widening a type, and keys or values other than `bigint` and `bytea`, on the real cluster under faults. The simulation has these.
- `--accept-data-loss`, adding or draining a store node, users' grants, and PostgreSQL's failovers, guard and first copy, during a recorded history.
- `serving` under partitions, and on separate machines, where the history does not know the faults.
- Two running query nodes of one name, and a suspended machine, on a real cluster.
- Faults near the peak, runs with faults longer than 20 minutes, and Amazon S3.
- Not repeated since the earlier check: an upgrade with PostgreSQL as the source, damaged objects, Kestrel under faults, the deep backlog, and ten nodes on two cores, which have [runs of their own](two-cores.md#slower-cores).

## The earlier check of 0.2.0

### Claims added then

Those [listed for 0.1.0](#its-claims) still stand, with their checks. These had none, or too weak a one.

| claim | check | before this review |
|---|---|---|
| A filter, join or limit gives the rows of the read's position. | `prefix` | There was one filter, though scans now apply filters in the engine's place. Reads now also ask for a list of keys, a range with a negation and a null test, a join with the ledger, and the first 12 keys. |
| With one node of each role out, the cluster keeps working. | `serving` | Any stall passed if `status` explained it. Now neither commits nor `live` may stand still for 20 s in such a round. About one fault in twenty lasts long enough to show that. |
| An Iceberg client gets the position that was applied when it connected. | `monotonic` | Iceberg reads were compared only with each other. |
| A `WHERE` means what it means in PostgreSQL. | A script, not kept | 11,879 generated conditions on 15 types agreed with PostgreSQL 15, with NaN, `-0`, infinities, added and widened columns, pending rows and parameters. Another 118 got an error where it answered. The two common kinds are now in [the manual](../docs/reference/refused-sql.md#what-is-refused). |

### Earlier runs

All ran on AMD EPYC virtual machines, and no run had a wrong answer, a lost commit or a repeated one. The first build was `99303c3`. Later ones were that build with the changed files compiled in.
Runs on one machine had 8 cores, `--isolate` and all kinds of fault unless the row says otherwise, and lasted 7 to 14 minutes.

| build | cluster | seed | faults | commits | result |
|---|---|---|---|---|---|
| `99303c3` | One machine, once with 5 store nodes | 211, 212, 213 | 162 | 185,912 | All three failed `fresh`. |
| | Faults of the source; of the store; clocks, pauses and partitions | 214, 215, 217 | 334 | 249,017 | Passed. |
| | PostgreSQL 18 into MinIO | 222, 223 | 189 | 250,218 | Passed. |
| | PostgreSQL 15 into MinIO | 221 | 44 | 38,283 | Failed `progress`, through the tool's fault. |
| | Ten 4-core machines with TLS, for 19 minutes | 203 | 25 power losses, 13 partitions, 7 pauses, 3 machines replaced | 175,354 | Failed `progress` in its last Iceberg read alone. `verify` passed. |
| With fixes | The failed seeds again | 211, 212, 213, 221 | 347 | 298,336 | Passed. |
| | Only faults that take one node out | 216 | 75, with 32 rounds for `serving` | 74,619 | Passed, at the third run: the tool spoiled two. |
| | One machine; 243 was PostgreSQL 18 into MinIO | 241, 242, 243, 251, 252 | 343 | 311,115 | Passed. |
| | Ten machines, for 9 minutes | 204 | 15 power losses, 9 partitions, 4 pauses | 86,468 | Passed, and so did `verify`. |
| `66a2183` | One machine; 264 and 265 were PostgreSQL 15 and 18 into MinIO | 261 to 265 | 248 | 287,815 | Passed. |

Seed 203 also had a power loss of all nodes, damage in every object of one store node, a slow disk, a lossy network, and `pause apply` while both apply nodes lost power.

Kestrel ran for 8 minutes at 9,000 commits/s on ten machines, through 8 power losses, 3 of them with an empty disk after, 3 partitions and 2 pauses. All 600 sampled answers and `verify` were right.
When two source nodes lost power for 6 s, writes stopped for 15 s, and the writers had not caught up 70 s later. A few dashboards waited 2 minutes when a query node lost power, probably on their 60 s time-out.

#### Earlier upgrades

| mirror | result |
|---|---|
| 30M rows in 9 GB of folders, killed with 1.6M changes and a new column pending and a large transaction open | `live`, `applied` and a feed gave the same sums before and after, and `verify` passed, at `99303c3` and at `66a2183`. |
| The same size, restarted node by node under `chaos --config` | All checks but `read_errors` passed: the old catalog gave one HTTP 500 as it stopped. |
| pgbench's 10M rows from PostgreSQL 15 into MinIO, killed under traffic | No new copy, all 164,499 transactions in the feed, and `verify` passed. |

#### Twenty minutes behind

`tidewater bench backlog` at `99303c3`, with 200 analysts, once each. The source (`dense`), apply and four query nodes had 8-core machines, the last shared with the load generator. Six store nodes had 4 cores. Query heaps were 10 GB.

| traffic | rows pending | dashboard p99: none pending, at the deepest, catching up | a query node's memory | cold start | catch-up |
|---|---|---|---|---|---|
| 19,000 commits/s offered | 743M | 144, 94, 166 ms | 11.2 GB | 22 s | 30 s |
| 15,000 commits/s | 559M | 104, 96, 178 ms | 11.3 GB | 5.3 s | 16 s |
| 11,000 commits/s, 90% amendments | 387M | 98, 93, 214 ms | 11.1 GB | 5.9 s | 22 s |

No query failed, and the sampled answers and `verify` were right in all three. Memory was flat from the first quarter on, and the status showed `live` about a second behind. The slowest query took 1.7 s, when a query node was killed for the cold start.

The source was the limit. In the first run it held about 12,000 commits/s, so the writers fell over 12 minutes behind and the two panels about the last 10 and 60 s found nothing. Asked by hand for the newest rows at 715M pending, those
took 41 to 186 ms. In the second run the writers were up to 17 s behind, which thinned one panel. With amendments the source did not hold 19,000 either, so we started that run again at 11,000.
A sum over all line items at 720M pending had not finished after 60 s. The true peak rate was not reached.

### What failed earlier

| symptom | cause | fix |
|---|---|---|
| **`live` was stale 30 s after a restart of all nodes,** on 8 cores. | Ten nodes there had gone back to the optimising compiler. Such a restart took 21 to 28 s, and 11 to 13 s in 0.1.0. | `dd71254` restores the old rule: 10 to 13 s. |
| A query node called its disk full for 108 s after it had room (seed 221, second run). | Only a read that wrote to the cache cleared the problem. | `af0e144` tries the disk. It is rare: 25 full disks in a row did not show it. |
| The catalog answered 500 while its node stopped: 3 times in 24 stops. | Iceberg's own threads end first. | `2e75344` answers 503. There was no 500 in 20 stops. |
| Seed 221 stuck on a full disk, and seed 216 ended at a busy mount. | The tool: a power loss brought back the file that had filled the disk, and it unmounted too soon after a kill. | `7fe32db` |
| The last Iceberg read got 410 (seeds 203 and 216). | The tool: reading every feed took 35 to 52 s, with `tables.retention` at 20 s. | `66a2183` fetches all files first. |

**`ChaosIT`'s command failed on machines with two cores.** It failed `fresh` on four of four at `99303c3`, and on two of two without the new reads. At `66a2183` it failed on two of four, after [more work](two-cores.md).
It passed once on three cores, and twice on two with one store and one source node. Twenty faults passed on four cores.
After [later changes](two-cores.md#slower-cores) it passed all 21 runs on two vCPUs. On one vCPU it passed 33, and failed both runs on the slowest machines.

### Earlier changes to tests

| change | finding |
|---|---|
| `PostgresIT` sets `tidewater.preparing` before it tampers with the publication. | As strict: `verify` must still find the difference, and the new guard has a test of its own. |
| Its new Kestrel test moved to `bench adhoc`, to judge no times. | Looser than meant, since that scenario has no gates. It now demands that no query or commit fails. |
| `max_staleness` lost its excuse for wrong clocks. Types must have their own names. | Stricter. |
| `SuccessionTest` runs alone. | The same assertions. Ratis's hooks are global. |
| `ChaosIT` on two cores | Its seed, load and limits are unchanged, and it also reads through Iceberg. |
| The drain's clock starts when the store has a leader. | Stricter: that is earlier than before. |
| The row that is too large has 3 values of 60 MB, and had 9. | As strict: a smaller row must be refused. |
| A member whose snapshot is newer than its log may lead from it. | Both refusals are still demanded: without `--accept-data-loss`, and for a state that cannot do without its log. |
| New dialect tests allow 10⁻¹² on float statistics of over 1,000 rows, skip some type modifiers, and need 80% of `analysts.sql` answered. | The manual states the first two. The 80% is for refusals only; no answer may differ, and the ordinary queries still need 95%. |

## The check of 0.1.0

### Its claims

| claim | check | before this review |
|---|---|---|
| An acknowledged commit reaches `live`, `applied` and the feed, at its position. | `durable`, `source` | Held. |
| A read is an exact prefix across tables, feeds and DDL. | `prefix`, `feed`, `commit_order` | The `bytea` column was written and never compared. It now is, in tables. |
| A `REPEATABLE READ` block has one position, and past `tables.retention` gets `72000`. | `one_position`, `prefix` | Blocks lasted milliseconds, so cleanup seldom met one. Some now last up to 36 s. |
| A read gives the right answer or a clear error. | `read_errors` | Any error passed, even "no such table" or an internal one. The check is new. |
| Nothing appears twice, and a refused commit never appears. | `once`, `feed` | `57P03` in reply to `COMMIT` counted as unknown. It is now a refusal. |
| Positions never go back across nodes, nor within a cut-off session. `min_position` is met. | `monotonic`, `one_position` | Held. |
| When healthy, `live` is at most 30 s behind. | `fresh` | Held. |
| With `max_staleness`, a read fails rather than show older data. | `max_staleness` | Never set. The check is new, and it found the bug below. |
| After faults everything catches up, and until then `status` names a cause. | `progress`, `explained` | Held. Any problem counts as a cause, even the wrong one. |
| At `source.max_backlog` writes are refused, and nothing is dropped. | `bounded` | Held. |
| The store is linearizable, and returns no wrong bytes. | `linearizable` | Held. |

### Its runs

All ran commit 2d3aa74 for about 13 minutes, once each, on AMD EPYC virtual machines. Each had 3 store, 3 source, 2 apply and 2 query nodes, and the store's injected faults on.

| cluster | seed | faults | commits acknowledged | reads checked | result |
|---|---|---|---|---|---|
| One machine, 8 cores, `--isolate --rate 300` | 101 | 71, of all 14 kinds; 17 in a giant transaction and 8 in DDL | 133,060 | 9,066 | All 15 checks passed. The slowest recovery took 21 s. |
| One machine, 6 cores, `--isolate` | 102 | 64, of 13 kinds; 17 and 13 | 54,535 | 8,425 | Passed. The slowest recovery took 46 s. |
| Ten 2-core machines with TLS, `--config --rate 200 --giant-rows 300k` | 103 | 14 power losses, 11 partitions, 9 pauses | 99,026 | 10,813 | Passed, and so did `verify`. |

One of the last run's power losses hit all nodes, three hit a whole group, and after two the node came back with an empty disk. One hit every source node while the store was out of their reach.
Only seed 101 drew `store_outage`, so only there did `bounded` test refusals: 1,098 transactions got `53000`, and the backlog passed its 32 MB by at most 206 KB.

The simulation, made stricter as below, passed seeds 0 to 19,999 on a draft of cddfffa.

### What failed then

**`max_staleness` let old data through after a clock had been ahead.** It happened in two rehearsals: seed 9004 on one machine, and seed 9005 on ten, where the source's clocks were 5 minutes ahead for 2 s.
Commit times never ran backward, so all later commits carried that future time until it came. Staleness is measured from them, so it was negative. With the limit at 4 s, reads came back over 12 s stale.
Since ed0b265, commit times follow a clock that steps back by more than a second. Both runs pass with the same faults.

What remains is that the setting compares two clocks. While a query node's was 5 minutes behind, it answered with data 6 s old. The documents now say so, and the check excuses a read if a clock was wrong
between its newest commit and its end. The history of seed 9004 still fails with that excuse, on 20 reads of the first 55.

**Ten nodes on two cores did not recover in time. [That was fixed later](two-cores.md).** At 2d3aa74, under `taskset -c 0,1`:

```sh
./tidewater chaos --seed 1 --faults 5 --fault kill,pause,empty_disk,old_disk --rate 30 --giant-rows 20k
```

It failed `fresh`, `progress` and `explained`. No commit was lost and no answer was wrong. The first recovery took 118 s, and the second passed the limit of 120 s.
While a wiped store node fetched its copies, calls within the store's group timed out, and it had no leader for 43 s. It recovered by itself once the load stopped.
The likely cause is the lack of processor time, to which the new long reads add an unmeasured share. `explained` failed only because `status` is not sampled during the last reads.
Meanwhile `status` called copies that had not been fetched yet "damaged". With one store, one source and one apply node, the same command passes on two cores, in 136 s.

### Changes to its tests

Their authors had changed these tests.

| change | finding | now |
|---|---|---|
| The simulated store's delay fell from 20 ms to 3 ms once faults ended. | It hid no wedge, but loosened far more than it needed to. See below. | 20 ms, except while target tables catch up on a host with neither threads nor a key cache. |
| The simulation's last full read used a new query node. | A node that never read again after the faults would have passed. | The old nodes must answer in full too, unless their cache is the tiny one. |
| Most seeds run 5 or 10 s of traffic, where all ran 25 s. | A seed checks 60 versions in place of 104. The faults are the same, and a quarter still run 25 s. | Kept. Seeds 0 to 7,999 also pass with 25 s each. |
| The differential test expects `record` and `regtype` to be described as `text`. | Names and values must still be equal, and the type exactly `text`. [The manual](../docs/reference/querying.md) says so. | Kept. |
| `bounded` lets the backlog pass the bound by 1.5 MB, where it allowed nothing. | That is one chunk and one wide row, the writes that can be under way. It also gained the demand that nothing begun at the bound commits. | Kept. |
| `RecoveryTest` waits for a damaged file's bytes to go, and no longer for its name. | A rebuilt file may have the same name. The read must still fail first, and count all rows afterwards. | Kept. |
| The same commit cut that class's model test from 10 rounds to 8. | The checks are the same, on a fifth less work. | Kept. |

With the delay put back to 20 ms and the deadline lifted, these were the longest times to catch up, in simulated seconds:

| seeds | `live`, with threads | `live`, without | `applied`, with threads | `applied`, without | over 30 s |
|---|---|---|---|---|---|
| 3,000 as drawn | 4.1 | 9.6 | 8.1 | 29.7 | 0 |
| 600 with 25 to 60 s of traffic | 2.9 | 15.7 | 14.0 | 60.6 | 7 |

All seven were target tables, on hosts without threads and with no key cache. They wrote 76 to 192 versions meanwhile, and finished. A real node has threads.

### Not checked then

- `source.max_pending_rows`, and the rollback of an open transaction that holds the log. `BoundsTest` covers the source's bounds without faults.
- `pause apply`, dropping or renaming a table, widening a type, and keys or values other than `bigint` and `bytea`. The simulation has these; the real cluster under faults does not.
- Damaged blocks, `--accept-data-loss`, and adding or draining a store node, during a recorded history.
- That service goes on while one node is out. The checker allows any stall that `status` explains; `bench failure` measures it.
- Loads near the peak, and runs longer than a quarter of an hour.
- PostgreSQL as the source and S3 as the store were not run again after [the earlier runs](chaos.md#runs).
