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
