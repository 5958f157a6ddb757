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
