# Checks of the promises after 0.5.0

## At `ea7b87a2`

An independent tester (a model) wrote a new recorder, and checked what clients sent and got against [the promises](promises.md). It had three cores, mostly saturated, and 10 to 120 commits a second. So these runs judge answers, not freshness.

The load has keyed, keyless, partitioned and large-value tables, a materialized view, a policy under migrations, savepoints, and prepared and idle transactions. Readers use `live`, `applied`, `as_of`, filters and feeds.
Only run 8 had the requests behind the known losses, and it hit none of them. A pass is therefore no evidence that those are fixed.

| seed | source and load | faults | commits / answers | result |
|---|---|---|---|---|
| 7101 | The earlier recorder of the built-in source, 150 s, 11 nodes | 3: storm, lossy link, pause | 18,150 / 6,492 | **Failed** D5: 21 errors without a fault (those printed: time-outs and staleness), on overloaded cores. Nothing wrong or lost. |
| 7102 | The earlier recorder of the portal, 18, 150 s, 3 query nodes | 14 | over 1,200 / 1,665 checked for order | **Failed** `fresh` 12, `serving` 36, `errors` 1, `progress` 1, on overloaded cores. It was ended during its last reads. Nothing wrong or leaked. |
| 1 | 18, 60 s, DDL in 2% of transactions, beside 7101 | none | 2,756 / 390 | **Failed** B4 (overload, and a resume of about 10 s for each of three keyless tables), and the known `42501` once. Two bugs of the recorder, mended. |
| 2 | 18, 140 s, `copy_rate=6000` | 2 kills of capture | 8,683 / 1,828 | Holds. |
| 3 | 15 | | | It was ended at its start, to mend the recorder. Run again as 6. |
| 4 | Built-in, 3 nodes, 100 s, large transactions, `changes.retention=20s` | 5: source paused and killed, store killed, query cut off and paused | 871 / 2,018 | Holds. |
| 5 | 18, 150 s, `copy_rate=2000` | 18: 4 crashes of PostgreSQL, 4 kills of capture, 7 ended backends, 3 new copies | 6,409 / 955 | **Failed** by the recorder's own mistake (it committed a prepared transaction that it had noted as aborted). Mirror and source agreed. Mended; not run again. |
| 6 | 15, 150 s, 2 captures, `max_table_wait=20ms`, `row_cache=4MB`, `catch_up_backlog=2MB`, `tables.retention=30s`; 81 holds | 10 of 8 kinds | 8,520 / 2,795 | **Failed** once by the recorder's own mistake (it replayed a whole feed onto its old replica after `72000`). All digests right. Mended; not run again. |
| 7 | 18, 130 s, `copy_rate=1500`, keyed tables | 16 ended backends, 7 new copies | 5,536 / 3,158 | Holds. Three resumes fell within a copy. |
| 8 | 18, 120 s, all known triggers, 93 large transactions, `changes.retention=20s` | 4 | 4,468 / 1,116 | Holds. |
| 9 | 18, 100 s, `max_pending_rows=100000` | 4: slot dropped, apply paused, 2 ended backends | 5,083 / 1,081 | Holds. |
| 10 | 15, 170 s, `copy_rate=200`, large values | 29 ended backends, 8 new copies | 3,768 / 1,663 | Holds. 25 resumes while a copy was due; copies ended only after the faults did. |
| | Directed cases of the guard, 18 | capture and store killed, PostgreSQL crashed | 28 cases | Holds. The guard does not cover `TRUNCATE`. |
| | Directed migrations, 18 and 15 | none | 140 and 36 cases | Hold. |

Reading the code found what the runs did not: [keys that name no single row](bugs/keys-that-name-no-single-row.md), a truncation that dropped a held table's changes from its feed, and log that an idle transaction holds past the bound.
The ids below are those of the tester's own list.

| state | ids |
|---|---|
| Broken by a find | B1, B2, B7, D36, D37, D71, D72, D73, D75, D76, D98, D99. The random runs showed no breach of these. |
| Held | B3, B5, B6, D1 to D3, D7, D11, D26, D38, D74 |
| Held, in part | B10 (compaction beside readers), D4 (pauses), D6 (kills, a wiped apply disk), D15 (positions), D46 and D51 (one role, and 7102), D78 (no repair of rows), D80 (a few MB), D87 (crashes), D88 (a lost slot), D90 (not timed), D100 (no false alarm), D112 |
| Failed on overloaded cores, so undecided | B4, D5 |
| Not checked, or only in passing by 7101 and 7102 | B8, B9, B11, B12, N1 to N13, D8 to D10, D12 to D14, D16 to D25, D27 to D35, D39 to D45, D47 to D50, D52 to D70, D77, D79, D81 to D86, D89, D91 to D97, D101 to D111, D113 to D116 |

### Leads that were not followed

- Run 5: after crashes of PostgreSQL, five tables that had no DDL were each copied again three times ("receipt is lost"). A guess is `stamp` in describe.sql, which uses `cmin`; recovery and standbys do not keep that. The audit also "found" two tables with ordinary DDL to differ in their columns.
- Each keyless table's first delete costs a resume that describes every table again. With dozens of such tables that may break B4 with no fault.
- A queue of frequently refreshed small materialized views may starve a larger copy under `source.copy_rate` (run 5).
- Not tried: resuming copies of millions of rows (these had at most 20,000, slowed), hand-overs at high rates, a full or damaged capture disk, standbys.

## Recorded runs at `d44a656e`

An independent tester (a model) recorded clients under faults for about an hour, and held the records against the promises. No commit was lost or doubled, and no read of a table differed from the source at its position.
The runs had seven cores of a machine of 32 whose load was 75 to 150, and at most a few hundred commits a second. They say little about speed.

### What failed

1. **A feed answers with half a transaction while a column is refilled** (D36, D1). After `ALTER … TYPE … USING`, the table refuses that column with `55000`. Its feed answers past that commit, with the transaction's other writes but without the rewritten values. A follower holds a state that never existed until the refill ends. `Schemas.table` exempts feeds on purpose, but the known issues do not say so. A script repeats it without faults, and passes with a plain `UPDATE`.
2. **One read with `min_position` lacked the client's own write** (D12). It came 5 s after capture resumed from the second of two crashes of PostgreSQL and capture, 18 s apart, with a backlog. Four direct tries did not repeat it: one skip of positions, two skips, capture behind, and DDL in the backlog. [A likely cause](bugs/skip-made-a-backlog-look-read.md) was found later.
3. **One commit took 32 s to show without a fault** (B4), amid 111 bulk transactions in 70 s. A second cluster and a checker shared the cores then, so this is not judged.

### Runs

| seed | source and load | faults | outcome |
|---|---|---|---|
| 910101 | Built in, 11 nodes: 34,064 commits, 4 giant, 11 DDL; SQL, Iceberg and S3 clients | 10: cuts, lossy and one-way links, wiped and old disks, a pause, a stop, apply away, a kill of all apply and query nodes | Held: 10,782 answers compared. |
| 910102 | PostgreSQL 18, 300 tenants under row security, 3 query nodes | 14: kills, pauses and cuts among query, store, apply and capture nodes, a wiped query node, apply paused | **Failed** on 1 of 13,233 answers (1). |
| 910103 | 18, `steps.py`: 12 interleaved sessions, transactions over 8 MB, savepoints, DDL, keyless and partitioned tables, large values; 764 commits | None | 2,520 reads at a commit's position were right. **Failed through the checker:** it replayed two feeds by a key that their tables had lacked for a while, and its reader of rights crashed. It now replays only from a read's last `truncate`, which is weaker. |
| 910104 | 18, `steps.py`, 1,154 commits | 6: a crash of PostgreSQL, two of it with capture, capture's disk full, capture away, ended connections | **Failed** (2). 754 past reads and 299 of feeds were right; 2,389 past reads got `55000`. |
| 910105 | 18, `record.py` with three writers of over 8 MB; 3,562 commits | 3 failovers | Held: 1,636 reads, 2.9M feed entries. |
| 910106 | 15, `steps.py`, 727 commits | None | **Failed** (3). 3,278 past reads and 168 of feeds were right. |
| 910107 | 18, as 910105, for 25 s | 2 restores | Held: 2,468 commits, 960 reads. Other clusters shared its cores at first. |
| none | Built in, transactions of 5M rows | Kills | Held: 355 answers. |
| none | 48 direct probes, on 15 and 18 | None | 47 held. That of D55 expected other words; the plan did show the filter pushed down. |

Beside the DDL of these loads `verify` exited 2 in all tries but one, and never 1. Where its reason was read, a table was closed. It exited 0 after each run of `steps.py`.

**The checkers can fail.** `steps.py` found its 4 planted faults, and the portal's checker all of its own. The built-in one found 27 of 28, twice, and missed a step back. Once that fault was no longer planted in a read with `as_of`, which may go back, it found all 28.

### Promises

"Held" means in the cases tried, not in every clause.

| verdict | rows |
|---|---|
| Broken | D1 and D36, for feeds during a refill |
| Broken once, not repeated | D12 |
| Held in recorded runs | B1, B2 (tables), B3, B5, B6, B8, B10 (races only), D2, D3, D4 (pauses only), D5, D6 (no power cuts; only capture's disk was full), D7, D8, D11, D13 to D15, D17, D23, D37, D38, D41, D45 to D47, D51, D54, D56, D57, D59, D60, D62, D73 to D76, D78, D80, D87, D88, D90, D95, D96 (PyIceberg only), D111, D112, D114 to D116 |
| Held, on few reads | D16, D25: the run that changes rights beside earlier positions got only 9 answers and 116 refusals |
| Held in one probe | B7, D18 to D22, D24, D26 to D30, D32 to D35, D40, D42 to D44, D48, D50, D52, D53, D55, D63 to D67, D70 to D72, D77, D79, D81 to D85, D94, D99 to D101 |
| Held in the calm spells of 910101 and 910102, but see (3) | B4, N6 |
| Seen as the documents say, and so narrower than the brief | N7: 24% to 76% of past reads got `55000` in `steps.py`. N8, N12 |
| Not checked | B9, B11, B12, N1 to N5, N9 to N11, N13, D9, D10, D31, D39, D49, D58, D61, D68, D69, D86, D89, D91 to D93, D97, D98, D102 to D110, D113 |

## Recorded runs at `034ece62`

An independent tester (a model) recorded clients under faults for an hour, and held the records against the promises. No acknowledged commit was lost or doubled. Four promises broke.
Up to four clusters shared six cores, on a machine of 32 whose load was 40 to 200, so the runs say little about speed. Only the runs marked "alone" had those cores to themselves.
The operator's scenarios and the probes of the second table ran nodes with Java's quick compiler only, bar the first two of them, the overload and the backlog.

### What broke

1. **One small transaction stops all tables for over two minutes** (B4, D75), with no fault. The first update or delete of a small table without a key makes capture resume from the metalog, for that table alone.
   One deleted row in each of 60 tables of three rows held the next commit back for 133 s alone, and 156 s on busy cores. With keys, or the second time, it took 1.2 s.
2. **A statement in the companion mixes two versions of a policy** (D28, D51, B2). Each of its scans takes the newest rights. A join that has 500 rows under either version gave 0, with no error.
   With a policy that changed once or twice a second, 15 of about 1,270 statements that fill a temporary table did so. A plain `SELECT` in the companion did so 4 times in one run, and never in the other.
3. **After a restore of the built-in source and its bucket, a query node serves the backup's older position** (B6, D3, D37), though it kept its folder. That lasts until the source has skipped its positions: seconds, in a plain `up`.
   A feed's reader gets no `72000` then. If it notes that read's position, it keeps the lost rows for good. With PostgreSQL the node refuses.
4. **An exclusion that was given to the first `up` is lifted by deleting its line** and restarting capture (D86). The code does so on purpose, but the manual says that it needs a confirmation.

### Runs under random faults

| seed | source and load | faults | outcome |
|---|---|---|---|
| 930101 | Built in; 29,728 commits, 5 giant, 13 DDL | A one-way link, apply paused, an old disk, a kill of all apply and query nodes, a twin query node | 8,144 answers were right. **Failed** on 13 errors with no fault. Those shown are a time-out of `as_of` at 15 s, and a node that sent its clients away for lack of processor time. No commit went through for 28 s after the old disk came back, which is unexplained. |
| 930102 | PostgreSQL 18, tenants under row security, 3 query nodes; 1,310 commits | 12: pauses, cuts, a stop, a wiped query node, apply paused, a crash of PostgreSQL with capture | **Failed** on 13 of 2,448 answers, and on 27 time-outs or closed connections. One answer is (2). The seven others that the checker printed came after a skip of positions whose size it had not learned, and so, by their order, did the last five. **Those 12 are not judged.** The recorder now asks for the skip at its end, which has not been run yet. |
| 930104 | 18, interleaved large transactions and DDL; 824 commits | The store's disk full, ended connections, a backlog | No violation in 2,322 past reads and 249 of feeds. **The checker crashed** before its planted faults, since no read of rights had got an answer. It now allows that, which has not been run yet. |
| 930105 | 18, copies and DDL; 4,186 commits | 2 failovers, 2 cuts | Held: 1,650 reads, 1.5M feed entries. |
| 930106 | 15, as 930104; 486 commits | None | **Failed:** commits took 31 s and 63 s, amid ten resumes as in (1). 1,342 past reads and 119 of feeds were right. The checker crashed as in 930104. |
| 930107 | 18, as 930105; 2,656 commits | 2 restores | Held: 1,317 reads. PostgreSQL once failed to decode with "could not map filenumber", and the new copy began again. |
| none | Built in, transactions of 5M rows | Kills | Held: 756 answers. |
| none | 48 direct probes, on 15 and 18 | None | Held. |

The built-in checker found its 28 planted faults, and the portal's its 17. The new checker of the next table has no planted faults. It did catch (3).

### An operator's steps, and probes

Where commits are counted, three writers, readers on every query node and a feed's follower were recorded throughout.

| seed | steps and faults | outcome |
|---|---|---|
| 930111 | Built in: a backup, restored twice; 535 commits | **Failed** (3). |
| 930111 | PostgreSQL: a bucket restored twice, then an exclusion's line deleted | **Failed** (4), and then ran out of time. |
| 930112 | The same restores; 10,674 commits | Held. Over an emptied bucket `up` failed only after three minutes, and the probe had cut its message off. |
| 930114, 930115 | An emptied bucket | The second held. In the first **the store did not start**, probably because the tarball was being built in the same checkout. Its log was not kept. |
| 930111 | Two primaries, a trial, a former primary; 3,007 commits | Held. |
| 930111, 930112 | `pg_upgrade` from 15 to 18; 4,852 commits | The second held. The first **failed through the probe**, which had cut a message off. |
| 930111 | From 0.5.0, one node at a time, with PostgreSQL; 13,190 commits | Held. Reads paused for 7.4 s at most, with a lone store node. |
| 930112 | The same with the built-in source; 8,495 commits | Held. Reads paused for 1.2 s at most. |
| 930112 | Five query nodes: two out, three killed, all killed, nodes added and removed; 15,539 commits | Held. |
| 930111, 930113 | Both bounds through failovers, two wiped source disks; 4,186 and 4,337 commits | The second held. In the first the machine's disk filled up, and **one check failed** since it took that refusal for the bound. Nothing was lost. |
| 930111 | Capture away, a query node cut off from the store, the companion killed, changes of type | Held. |
| 930111 to 930113 | Purging, and lost runs of indexes | The third held. The first was stopped and the second **could not finish**, since the probe did not find the runs. |
| 930112, 930113 | A lost and a damaged data file | The second held. The first **could not finish**, through the probe's listing of the bucket. |
| 930112, 930113 | Clients, Iceberg's credentials, no guard | The second held. The first **failed through the probe**, whose grant was incomplete. |
| 930112 | TLS on all ports, private files; a mock bucket without conditional writes | Held. |
| 930114 | Heavy queries, a flood and a burst, alone | Held: the other user's median stayed under 10 ms. |
| 930114 | The product's benchmark and checker, alone: 3M rows pending at 1,500 commits a second | Held. |
| 930114 | Six query nodes beside large queries; the demo, and the tutorial's steps from the tarball | Held. |

The scripts of the finds also ran. That of (3) once could not finish, on the full disk. A first script for (2) depended on timing, and showed it in one of two cases.

### Promises

"Held" means in the cases tried, not in every clause. The first table's recorders ran as at `d44a656e`, with fewer faults drawn.

| verdict | rows |
|---|---|
| Broken | B4 and D75 (1). B2, D28 and D51 (2). B6, D3 and D37, which N5 does not excuse (3). D86 (4). Apart from those cases they held. |
| Failed on overloaded cores, not judged | D5, N6 |
| Held in recorded runs | B1, B3, B5, B7, B8, B10 (races only), D1, D2, D4 (pauses only), D6 (no power cuts), D7, D9, D11 to D15, D17, D23, D36, D38, D41, D45 to D47, D54, D56, D57, D59, D60, D62, D73, D74, D76, D78, D80, D87 to D91, D95, D96 (PyIceberg only), D103, D104 (a stop only), D107 (from 0.5.0 only), D108, D110 to D116 |
| Held in one probe | D10, D18 to D22, D24, D26, D27, D29 to D35, D39, D40, D42 to D44, D48 to D50, D52, D53, D55, D58 (not its budget), D61 (not the taking back), D63 to D72, D77, D79, D81 to D85, D92 (small objects, judged late), D93 (psql, psycopg, SQLAlchemy, pandas, ADBC), D94, D97, D98 (not `scripts/test` or every setting), D99 to D101, D105 (not later PostgreSQL), D106 (TLS forced on loopback) |
| Held at a tenth of the size | B9 |
| By inspection of its language only | B12 |
| Seen as the documents say | N2, N7, N8, N9, N10 (the rollback), N12. N1 lost nothing with two wiped source disks. |
| Not checked | B11, N11 and N13, which need a larger machine. D102, since no systemd runs here. D109. D8. D16 and D25, whose reader got no answers. N3 (only DDL in a replica's session was tried, and held) and N4. |

Seed 930102 ran again at `35464d89` with the mended recorder, and held.

## Recorded runs at `35464d89`

An independent tester (a model) recorded clients under faults for an hour, on five cores of a machine whose load was 100 to 300. No commit was lost or doubled, and no answer differed from the source at its position.

### What failed

1. [A feed's reader got `22000` for an entry that it had passed](bugs/old-entry-stops-a-reader-that-is-past-it.md) (D37, D39). It is open.
2. `applied` stepped back after an older bucket was restored under the built-in source (B6, D3). It has been fixed since.

| seed | run | outcome |
|---|---|---|
| 940101 | Built in: 35,154 commits, 4 faults | **Failed** on 12 time-outs or `57P03` with no fault, beside a second cluster. 4,678 answers were right. One planted fault was missed, and the plant was changed. |
| 940131 | The same: 18,698 commits | **Failed** on 13 connections that a starved node closed. 6,982 answers were right. |
| 940102 | The portal under row security: 14 faults, 1,900 answers | Held. |
| 940104, 940105 | Interleaved transactions and DDL, 6 faults; a failover and 3 restores | Held. |
| 940121, 940123 | Feeds under migrations and 5 faults | Held by their rules. The second's 66 errors led to (1). |
| 940122, 940124, 940125 | An older bucket under the built-in source | The first two **failed** (2). The third held, but stood still for three minutes while the machine ran out of memory. |
| 940122 | 2,500 commits a second, 60 tables, 200 analysts | 600 answers were right. It **missed the gate** for commits, with a p99 of 1,288 ms. That is no promise, and the recorder has only printed it since. |
| 940122 | Changing rights under `as_of`; a silent source or store; a moving catalog; the unit's exit codes; 500 commits a second from PostgreSQL; 3M rows pending | Held. |
| 940111 | Restores of both sources, two primaries, `pg_upgrade`, an upgrade, both bounds, the companion | Held. |
| 940111, 940125 | 49 probes; the demo | One probe **failed by its own mistake**, and held once mended. |
| 940122, 940125, 940127 | Eleven breaking changes | Two runs **failed by the probe's mistakes**. The third held. |
| 940111 | Seven scripts of earlier finds | Five held, and one was ended for lack of time. One **failed** on a half-detached partition, whose identity `uninstall` cannot give back. |

Not checked in these runs: B8, B12, N9, D9, D10, D58, D61, D68, D69, D93, D97, D103, D105 and D106. B9, B11, N11 and N13 were checked at a tenth of their size. D5 was not judged.

## The check after the last fix, at `800c7bcb`

The same recorders ran at their default loads, on seeds from 950101, in four groups with eight cores each. The heavy runs had those cores to themselves. For the last eight minutes, other checks and the linter ran beside the light ones.
No commit was lost or doubled, nothing leaked, and no answer differed from the source at its position. Five runs failed.

| failed run | what happened | verdict |
|---|---|---|
| Built in, 950101: 60,870 commits, 8 faults, 18,493 answers right | 44 errors with no fault. Those printed are of one query node that sent its clients away, at 111 s. | D5 is broken. It is the known issue of a node that takes its network for slow. |
| A feed's reader who is past an old entry | `22000` | D37 and D39 are broken, by [a known bug](bugs/old-entry-stops-a-reader-that-is-past-it.md). |
| A moving catalog | All six tries that loaded their tables before scanning got `PositionMoved`. None mixed positions. | [Open](bugs/moving-catalog-refuses-a-slow-engine.md), against D95. |
| Lost objects of an index | `XX001`, and the index was not built again. | D58 is not judged. The probe deletes each large object that is new, and cannot tell an index's from a table's. It had held at `034ece62`. |
| Feeds, 950108 | One replay did not fit. | The checker's mistake: its question for the key got `55000`, and it took that code for the key. Mended, the same seed held. |

| runs that held | what they cover |
|---|---|
| The portal under row security, 950102; rights in the past; the companion | Faults of every role, and planted ones |
| Interleaved large transactions, 950104 on 18 and 950106 on 15 | Full disks, crashes and DDL |
| Copies, 950105 and 950107; feeds, 950109 | Failovers, restores and a lost slot |
| 5M rows in one transaction, with the built-in source | Kills |
| The benchmark from both sources, a backlog, and the portal beside one | About a tenth of the brief's size. Gates on speed were not judged. |
| Overload, nodes for analyses, five query nodes, both bounds | |
| Restores, an emptied or older bucket, two primaries, `pg_upgrade`, damage, a silent source or store | |
| Upgrades with both sources, breaking changes, clients, ports, the demo, the probes, and earlier finds | |

Every other row of [the promises](promises.md) held in the cases tried, apart from the known issues, which stand against their rows. B12 is by inspection. B9, B11, N11 and N13 were checked here at a tenth of their size, and [at full rate before the last fixes](costs-of-fixes-after-0.5.0.md). D102 was checked without systemd.

### Upgrades, at `ec395cdf`

An independent tester (a model) wrote 14 cases against the real releases, and all held in one run. At `35464d89` that tester had found [a leak](bugs/feed-grant-of-a-shared-id.md) and [a stall](bugs/old-standby-refused-new-notices.md). Two cases did not finish there on overloaded cores, and several first failed by mistakes of their own.

| cases | what they show |
|---|---|
| 0.5.0, node by node under traffic: PostgreSQL 15 and 18, and the built-in source | Each record held. |
| Tables with and without a key that a large transaction had damaged under 0.5.0 | Just those were copied again, and came out right. |
| A mirror whose ids clashed | The doubtful grants ended. |
| Formats 1 to 4, with both sources | Every row was there, and the mirror went on. |

## At `b3a2e98f`, with new recorders for tenants

An independent tester (a model) ran two or three clusters at once on five cores, on seeds from 960101. No commit was lost, and about 52,000 tenants' answers were right. 24 promises were not checked, mostly those on scale, upgrades, overload and deployment.

| seed | run | outcome |
|---|---|---|
| 960122 | Tenants under restores and old folders | **Failed:** [a new query node served a restored bucket](bugs/new-query-node-served-a-restored-bucket.md) (B6, D3). It has been fixed since. |
| 960102 | The portal, beside two other clusters | **Failed** on 36 time-outs and closed connections, and one read 5.6 s after a `REVOKE` of a membership. Seed 960103 held with the cores to itself. |
| 960101 | Built in: 33,878 commits, 10 faults | **Failed,** since a store node was killed from outside the run. 7,808 answers were right, and one planted fault was missed. |
| 960123 | Tenants' sessions | **Failed** on four answers, probably since only one side prepared its statements. It held with none prepared. |
| 960111 | Rights and the companion | The checker failed before its end. Seed 960112 held. |
| 960104 to 960127 | Tenants, their types, stored shapes, large transactions, feeds, failovers, damage, bounds, lost objects of indexes and the probes | Held. |

## The last check, at `f89a4608`

The four groups ran at their default loads, on seeds from 970101, with eight cores each. A short build and some tests ran beside their last minutes. 43 runs held, among them upgrades from 0.5.0 with both sources, and six failed. No commit was lost or doubled, nothing leaked, and no answer differed from the source at its position.

| failed run | what happened | verdict |
|---|---|---|
| Built in, 970101 | The checker failed: a query of `information_schema` had reported no position. | A fix had [gone too far](bugs/drivers-lookup-moved-the-position.md), and `d275b9ae` narrowed it. |
| The portal, 970102 | A query node sent its clients away with no fault, and two reads failed. | D5 is broken, by the known issue. |
| Overload | Four of a burst of 120 queries were refused, though it was worked off in 1.5 s. | That breaks the promise about bursts. It is open, and its cause was not looked for. |
| Feeds, 970108 | The checker missed one of its own three planted faults. | It found nothing in the record, but this run proves less. |
| Lost objects of an index | `XX001` | The probe can delete a table's file. One that spares those held, so D58 holds. |
| A feed's reader who is past an old entry | `22000` | D37 and D39 are broken, by [a known bug](bugs/old-entry-stops-a-reader-that-is-past-it.md). |

At `d275b9ae`, the last change to the product, only these ran again:

- The built-in run, on the same seed. 22,167 answers were right for their positions, and one planted fault was missed. It **failed** on one time that was read [without commits that had stalled](bugs/stalled-commits-are-dated-before-a-read.md) (D15).
- The 71 scripts for the bugs that were known in 0.5.0. All held.
