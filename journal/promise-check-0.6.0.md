# The check of the promises before 0.6.0

An independent tester (a model) listed what the manual has promised since 0.5.0, recorded clients under faults, and held the records against [the promises](promises.md).
It had five cores of a machine whose load was 80 to 150. They were always busy, and a node took 20 to 70 s to come back. So the runs judge answers, at 5 to 20 commits a second, and say little about time.

**No commit was lost or doubled, and no answer differed from PostgreSQL's at its position. Two promises broke, both through a variable that is set but empty.** `d1bcf3528` fixed both, and their probes hold since.

1. **An empty `${NAME}` became the owner's password or token** (D106, D140). The cluster started, SCRAM with an empty password passed, and the Iceberg catalog answered with no token.
2. **An empty `${NAME}` as a further source's URL removed that source at the next start, with its history** (D131, D140). With the variable put right, the tables were copied again, and 0 of 600 versions were left.

## Promises added

The ids go on from the list of 0.5.0. Its D57 now means pages, and D61 is gone with the nodes for analyses.

| id | promise | a breach looks like |
|---|---|---|
| D117 | A tenant's query from pages and the tail gives the table's rows, also when parents move, come late or are missing, with any kind of key. | Another tenant's row; a missing or doubled one. |
| D118 | Columns that pages look up, and masks and pages that queries share, change no answer. | The value of another row or position. |
| D119 | Kept pages outlive a restart. Damaged ones are fetched again, and a lost run is built again. | A wrong answer; a lasting error. |
| D120 | Large groupings, key joins and top-Ns in Java give PostgreSQL's answer, in stints too. | Another answer. |
| D121 | Every share of a spread query reads at its position, under its policies. Others compute a failed node's ranges. | A range lost or counted twice. |
| D122 | Small queries go first, and large ones end one after another or get `53000`. | A dashboard waits for an analysis. |
| D123 | With several sources, a read is an exact prefix of each, and `min_position` works for each. | A torn or missing commit. |
| D124 | A source that is down holds up no other, and `max_staleness` counts only those read. | All stall. |
| D125 | Each source's privileges and policies hold for its own tables. | A right crosses over. |
| D126 | A source or shard can be added or removed, and only it is copied or dropped. | Rows left; others copied. |
| D127 | Shards' equal tables are one, with `_shard`. Equal keys are two rows. | Rows merge. |
| D128 | Each shard's policy reads and guards its own rows. Privileges are needed in all. | A child under another shard's parent. |
| D129 | While shards differ, the listed tables and columns give `55000`, and `WHERE _shard` reads the others. | A silently partial answer. |
| D130 | A shard's truncation or new copy changes only its rows, and gives the feed their deletes. | Another shard's rows go. |
| D131 | A history keeps every committed version for `history.retention`, through deletes, truncations and faults. | A lost version. |
| D132 | `as_of` beyond `tables.retention`, and `$history` at a position, give the table of then or a listed error. | Another position's rows. |
| D133 | A history needs its own grant, and obeys today's policies and exclusions. | Hidden rows. |
| D134 | Erased versions are gone after a minute. | They stay. |
| D135 | A transaction on own tables commits whole and lasts. Each later read, on any node, sees it or gets `57P03`. | Half of one; a lost one. |
| D136 | An own table or materialized view is filled from one position, and opens no rows that its reader may not read. | A torn or leaking copy. |
| D137 | Conflicts on own tables get `40001`, and the quota `53100`. | A lost delete. |
| D138 | Query and apply nodes join with no line in the file, serve or lead, and may vanish. | A step back; a stall. |
| D139 | Copies and audits read a standby that the URL names, or the primary while that fails. The result is the same. | A lost or doubled row; a false repair. |
| D140 | `${NAME}` in `cluster.conf` takes that variable, which must be set and not empty. Commands keep the name, and `$${NAME}` is plain text. | A secret in the file; an open port. |
| D141 | `EXPLAIN ANALYZE` shows each step on the query's own route. The alerts cover the five promises. | A missing step; a silent breach. |

## Method

A new recorder gives each source one writer, whose statements a PostgreSQL 18 replays afterwards. There are orders, their lines, children and grandchildren with keys of their own, and invoices, for 200 uneven tenants under row security.
The writer moves, deletes and rekeys parents, thousands at a time too, breaks the columns that follow a product's code, widens, drops and adds columns, and truncates. The built-in source has no policies, so its tenants' queries filter.

Six tenants and three analysts draw groupings, joins and top-Ns on three query nodes, with `query.divide_tenants=always`, `query.spread_rows=0` and `tables.retention=30s`. They read `live`, `applied`, blocks, their own writes, `as_of` and `$history`. Two more clients write own tables.
Every secret comes from the environment. Two series of faults run side by side, one on query nodes and one on all else.

A run counts only if plans, metrics and the classes that query nodes initialized show its routes: pages, the tail, kept pages, looked-up columns, sieves, ranks of integer keys, owners, spreading and history.
The checker also spoils five or six events of each record, and found them all in every run.

## Runs

"Answers" are those compared with PostgreSQL. "Own" are acknowledged transactions on own tables.

| seed | commit | run | faults | commits / answers / own | result |
|---|---|---|---|---|---|
| 600101 | `5c014b9eb` | The earlier recorder of a portal: changing policies, feeds, maintained queries | 23 | 2,512 / 2,865 | Held. Its check for slices now asks for kept pages. |
| 600104 | `5c014b9eb` | PostgreSQL, UUID keys, three store nodes | 9 | 1,546 / 776 / 55 | **Failed by the recorder's mistakes.** Seven reads rightly got `42501` for histories that it had not granted, and it looked for an index in plans that row security hides. |
| 600105 | `5c014b9eb` | Two shards, sparse integer keys, three store nodes | 7 | 2,721 / 522 / 43 | **Failed** on two reads that passed a time-out of 5 s on cold nodes, with no fault. Reads of own writes have since had the others' 20 s. It also asked for a class that queries do not use. |
| 600106 | `5c014b9eb` | Sources on 18 and 15, text keys and tenants | 13 | 2,825 / 1,456 / 51 | **Failed by the checker's mistake.** One read of a history had the right values in today's wider type, as the manual says. |
| 600107 | `5c014b9eb` | Copies from a standby that pauses, lags and crashes: 16 rewrites of six tables, two without a key, beside open transactions | 9 | 24,484 / 400 reads of invariants | Held, with 265 reads of the standby. |
| | `5c014b9eb` | 18 probes of `${NAME}` | | | **Failed** 4, on empty secrets. |
| | `a83b3d60b` | Logins with empty secrets, twice | | | **Failed** (1). |
| | `a83b3d60b` | 14 probes of sources, history and own tables | 2 | | **Failed** (2), and one by naming a table ambiguously. |
| 600108 | `a83b3d60b` | Built in, keys at both ends of `bigint` | 12 | 725 / 634 / 43 | Held. |
| 600109 | `a83b3d60b` | 4.2M orders and 5M lines with default routes, compared between bursts of writes; apply paused in turn | 3 | about 180 / 42 | Held. Nine were spread, and one ran in stints. |
| | `064e73b39` | 9 probes of shards | | | Held. |
| 600110 | `064e73b39` | `chaos --dashboards`, built in, beside those probes | 4 | 7,595 / 5,235 by its own model | **Failed** `fresh` on 936 reads, and held its other 15 checks. After two of three store nodes were killed, starting and catching up took them 50 s, and the check allows 30. It needs 8 cores, so B4 is not judged by this. |
| 600111 | `064e73b39` | PostgreSQL, sparse keys, UUID tenants, caches of 12 and 8 MB | 13 | 940 / 2,686 / 139 | Held. |
| 600201 | `4398d5b71` | PostgreSQL, UUID keys, three store nodes, beside the probes | 10 | 1,135 / 561 / 32 | **Failed:** a wiped store node served after 98 s, and 90 are allowed. None of 11 plans drawn used an index, so a client now asks for such plans. |
| 600202 | `4398d5b71` | Two shards | 12 | 1,985 / 815 / 68 | Held. |
| | `4398d5b71` | Empty secrets, and all 23 probes | 2 | | Held. |

That last set was too slow for a check of 15 minutes, and its other two runs were not started. The set that is repeated has 70 s of traffic in each run and one store node, so **it no longer wipes a store node.**

| seed | commit | run | faults | commits / answers / own | result |
|---|---|---|---|---|---|
| 600301 | `d690a9125` | PostgreSQL, UUID keys | 8 | 547 / 340 / 24 | No breach, but **undecided:** the sieve of pending keys never ran. |
| 600302 | `d690a9125` | Two shards, sparse keys | 13 | 1,080 / 474 / 24 | The same. |
| 600303 | `d690a9125` | Built in, dense keys | 6 | 442 / 1,769 / 66 | The same. |
| 600304 | `d690a9125` | Two sources, text keys; apply paused for 25 s | 8 | 1,043 / 649 / 49 | The same. |
| | `d690a9125` | Empty secrets, and all 23 probes | 2 | | Held. |
| 600305 | `d690a9125` | As 600303, with apply paused for 55 s | 7 | 893 / 1,506 / 66 | The same. |

That sieve (`RewriteSieve`) ran in all seven longer runs of this recorder, and pausing apply did not bring it about in the short ones. Why was not found. **The checker now only says whether it ran, which is weaker.** The sieves of stored deletes ran everywhere, and are demanded.

### On the release candidate

A second tester (a model) ran that set once, with fresh seeds, on ten cores. It took 732 s. The whole test suite ran beside it, and the machine's load was 140 to 300.

| seed | commit | run | faults | commits / answers / own | result |
|---|---|---|---|---|---|
| 3156501 | `753fc2f2e` | PostgreSQL, UUID keys | 10 | 516 / 1,144 / 59 | Held. |
| 3156502 | `753fc2f2e` | Two shards, sparse keys | 14 | 1,140 / 1,417 / 66 | Held. |
| 3156503 | `753fc2f2e` | Built in, dense keys | 7 | 691 / 2,267 / 94 | Held. |
| 3156504 | `753fc2f2e` | Two sources, text keys | 8 | 1,240 / 1,349 / 71 | Held. |
| | `753fc2f2e` | Empty secrets, and all 23 probes | 2 | | Held. |
| 142833497785617 | `753fc2f2e` | Afterwards, `chaos --duration 150s`: built in, three store nodes, default faults | 7 | 10,682 / 1,528 by its own model | Held all 16 checks, with `fresh`, `progress`, `serving` and `explained`. Two of its four recoveries took 37 s. |

The checker found all 23 spoiled events. The sieve of pending keys ran in none of the four recorded runs, so they do not check it on this commit.

`chaos` did not have its cores to itself: other work shared at least two of the ten. It ran without `--dashboards`, with another seed, and never killed just two of the three store nodes. So it does not repeat 600110, whose failure stands.
It caused no partition, power loss, clock jump, or slow or full disk, and its two query nodes cannot judge D115.

## Verdicts

"Held" means in the cases tried, and not in every clause.

| verdict | rows |
|---|---|
| Broken, and fixed since | D106, D131, D140 |
| Held in recorded runs | B1 to B3, B5, B6, B10 (races only), D1 to D3, D4 (pauses only), D6 (no power cuts), D11 to D17, D36, D41, D45 to D47, D51, D54, D56, D57, D59, D60, D62, D73, D74, D87 (crashes only), D90 (not timed), D95, D100 (no false alarm), D114, D117, D118, D119 (no lost run), D120, D121, D123, D127, D128, D132, D133, D135, D136, D138, D139 |
| Held in a probe | D22, D27, D29, D40, D43, D48, D50, D63, D124, D125, D126, D129, D130, D134 |
| Held in one short run of `chaos` on the release candidate, after failing on busy cores | B4, D5, D7 (two rounds of faults; its targets of 3 s and 10 s were not measured) |
| Not judged: it needs five query nodes | D115 |
| Not checked here | B7 to B9, B11, B12, the N rows, D122, D137, D141, and every other row of 0.5.0: among them failovers, restores, exclusions, upgrades, overload, clients and deployment |

Nor were these tried: histories in Iceberg or across a gap, changing policies with several sources or shards, more than two of those, refused logins (which the new recorder does not count), and a standby at a high rate of commits.
