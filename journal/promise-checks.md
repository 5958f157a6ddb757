# Checks of the promises

[The promises](promises.md) were checked by a model that wrote none of the product's code: by recorded runs under faults, and by a review of `6fef4705`, the work that followed 0.3.0.
This page has every run, the failed ones too. [The checks of earlier releases](final-check.md) are apart.

## How

Every node was its own process. Each run was made once, on 8 cores that others used too, of a 32-core machine. The load is the machine's load average.

| checker | what it records, and what it compares that with |
|---|---|
| The outside recorder `built-in` | 10 or 11 nodes. Every statement and answer, against a PostgreSQL that replays the commits up to the answer's position. It reads `live`, `applied`, feeds and Iceberg. |
| The outside recorder `postgres` | Writes, partition upkeep and DDL during copies. Each read is compared with a ledger that triggers keep, and each feed is replayed. **With views**, it also reads through views that DDL replaces, renames an enum's label and rewrites columns. |
| The outside recorders `migrations`, `shortcuts` and `giant` | Random DDL; maintained answers and key lookups against PostgreSQL; transactions of 5M rows. |
| `tidewater chaos --isolate --dashboards` | Its own [16 checks](../docs/guarantees.md). |

With the built-in source, `source.follower_capture_rate` was 30 or 50, so that followers captured, except in `giant`.

## Runs under faults

| commit | checker | seed | faults | commits | answers | load | result |
|---|---|---|---|---|---|---|---|
| `6fef4705` | `built-in`, `tables.purge_within = 90s` | 2801 | 13: pauses, clock jumps, cuts, a kill, a store outage | 79,550 | 39,852 | 8 to 149 | Held. |
| `6fef4705` | `postgres` on 18, two capture nodes | 2802 | 10 | 5,475 | 2,663 | about 45 | Held. |
| `6fef4705` | `migrations` on 18 | 2803 | 3 kills of capture | 269 with DDL | 1,144 tables | about 45 | Held. |
| `6fef4705` | `chaos` | 2804 | None | | | 77 | Did not run: the machine lacked xfsprogs. |
| `6fef4705` | `postgres` on 15, with views | 2805 | 10 | 6,076 | 6,011 | 50 to 120 | Held. |
| `6fef4705` | `chaos` | 2806 | 14: full and old disks, a forgetful majority, a kill of all nodes | 13,734 | 16,067 | 90 to 160 | **Failed `fresh`**, finding 14. The other checks passed. |
| `6fef4705` | `built-in`, a snapshot every 256 KB | 2807 | 10: wipes, replaced nodes that live on, cuts, kills | 53,189 | 14,041 | 81 to 171 | **Broke B2** in six answers, finding 15. |
| `6fef4705` | `postgres` on 18, with views | 2808 | 8: lost slots, a failover, crashes of PostgreSQL, wipes | 5,672 | 5,324 | 120 to 145 | Held. |
| `6fef4705` | `shortcuts` on 18 | 2809 | Kills of capture and apply | | 6,144 | 120 to 150 | Held. 536 more answers were too old to compare. |
| `b1b1f683` | `built-in`, `source.max_backlog = 6MB` | 2810 | 11: old disks, a replaced store node, a kill of all source nodes | 29,571 | 13,394 | 119 to 172 | **Failed** its check of one position for each Iceberg catalog, finding 16. All else held, through 1,020 refusals at the bound. |
| `b1b1f683` | `postgres` on 18, with views, two capture nodes | 2811 | 5 | 5,929 | 3,188 | 135 to 161 | Held. |
| `b1b1f683` | `giant` | | 6 kills | 2 of 5M rows | 665 | 130 to 210 | Held. |
| `b1b1f683` | `chaos` | 2812 | 6: power losses, empty disks, partitions | 6,716 | 2,013 | 145 to 211 | Held. |
| `77e40e5a` | `postgres` on 18, with views, two capture nodes | 2813 | 4 | 4,116 | 3,577 | 120 to 152 | Held. |

## Runs of one case

| commit | case | result |
|---|---|---|
| `6fef4705` | 64 probes of views against PostgreSQL 15, and of their grants | Findings 1 to 8. `security_barrier` held in 20 forms of query, each run 25 times. So did `security_invoker`, row security and owners without privileges. Eight probes got `0A000` for inheritance, composites, domains or a session's settings. |
| `6fef4705` | 24 nested views | Finding 9. |
| `6fef4705` | A user is removed while one of two query nodes has lost only the store, and the source is idle | Held: the user read nothing more. |
| `6fef4705` | Remote signing | Finding 10. A signature did not delete or list, and none was given after a revoke or for a file with a dropped column. |
| `6fef4705` | A feed of 2,800 truncations, read 140 times while it expired and apply was killed twice | Held. |
| `6fef4705` | Upgrade from 0.3.0, PostgreSQL | Findings 11 and 12. It was stopped once capture had failed. |
| `6fef4705` | The same, with a label renamed between two captures | Finding 13. |
| `6fef4705` | Upgrade from 0.3.0, built-in source | Did not finish, by a mistake in the script. |
| `b1b1f683` | The same | Held, on one node of each role and without traffic. 0.3.0's apply named the newer format. |
| `77e40e5a` | Upgrade from 0.3.0, PostgreSQL, both cases | Findings 11 and 13 were gone, and `verify` passed. Reads still got `55000` until capture was upgraded, and in `applied` until apply was. |

## Findings

These describe the commit that was run. The files in [bugs](bugs) say what was fixed since.

| # | severity | promise | what happens | cause |
|---|---|---|---|---|
| 15 | Critical | B2, D24 | A maintained total kept a row's old version beside its new one, at three positions in a row. Scans were right. | `TableRows.lookUp` searches recent files and then the others, while any other read can change what counts as recent. A unit test shows a file missed so. That this race hit the run is inferred. |
| 11 | Critical | D63, D65 | Capture cannot open what 0.3.0 stored if a table is partitioned, and the mirror stops. | A stored field of `Partition` was renamed. |
| 13 | High | D65, D85 | A label that is renamed during the upgrade from 0.3.0 stays old. | 0.3.0's descriptions do not say which columns a label spells. |
| 12 | High | D63, D64 | An upgraded query node refuses all reads of PostgreSQL's mirror until capture is upgraded. 0.3.0's apply calls the new log damaged. | 0.3.0 never wrote `description.whole`, and the format's number was not raised. |
| 1 | High | D68 | A view of a column whose type was changed gets `0A000` or `55000` for good. | `MirroredViews.bind` takes the column's id for its number. |
| 2 | Medium | D68 | A view that uses the whole row of a join shows columns that were added or renamed later. | Only whole rows of tables are recognized. |
| 4 | Medium | D70 | Such a view also shows columns that its owner may not read. | The same. |
| 3 | Medium | D69 | After an `ALTER TYPE` that changes nothing and contains "rename" or "schema", the views that name the type keep giving `55000`. | They are doubted, and printed again only when a fingerprint changes. |
| 5 | Medium | D42 | Any role can block all DDL on views. | It takes an advisory lock that anybody can hold. |
| 7 | Medium | D69 | While a transaction that made a view is open, no other view learns that its owner lost a privilege. | That lock is one for all views. |
| 6 | Medium | D72, D73 | A lost slot deletes grants by name, of views as of tables. | `Catalog.dropAll` forgets their ids. |
| 9 | Medium | D55 | Views that nobody reads make `user revoke` hang. | It reads `tidewater.views`, which expands every view without a bound. |
| 10 | Medium | D53, D87 | An expired version's files are still signed and served, with a column that has been dropped since. | Only manifests check the expiry. |
| 14 | Medium | B4 | After a kill of all nodes, recovery took 55 s, and `live` was 50 s stale. `status` named the causes. | At a load of 120 to 160, starting Java took about 25 s, replaying the source's log 15 s, and checking its history 7 s. |
| 8 | Low | D41 | The text of a view that compares an excluded column with a literal is stored, and shown to users with its grant. | |
| 16 | Low | D87 | With `tables.retention` under 5 minutes, a catalog whose version has expired moves without an error. Each answer was right for its position. | The manual lacks that exception. The recorder also expected 0.3.0's catalog, which never moved. |

The review found nothing more in schema grants, `SafeToShow`, `SharedWaits`, the source's deputy and packs of rows, purging, feed pages or shape checkpoints.

## Not checked then

- Faults above about 500 commits a second, on several machines, with five voters, or on an idle machine.
- Shape checkpoints on a cluster, since they need 50M rows. That purged values leave the bucket: purging only ran beside the other checks.
- A stuck upload, a kill that is timed to a snapshot's install, wide values and crowds, and a restore of PostgreSQL.
- An upgrade under traffic, or from 0.2.0.
- Spark, the load balancer, `pg_dump`, `postgres_fdw`, deaths of the worker, and decoding on a standby.

## The second check

Three models that wrote none of the code tested `a900d1aa`, which has the first fixes: one the core, one the clients and connectors, and one the operator's tools. The load was 100 to 300, so no target in seconds was judged.
The recorder `fast` has fixed transactions, so that every answer is checked at thousands of commits a second, and calls the store directly too. The two recorders of the built-in source found all 16 faults that were planted in their records.

| checker | seed | faults | commits | answers | result |
|---|---|---|---|---|---|
| `built-in` | 4101 | 10: a wipe, cuts, clock jumps, pauses | 59,290 | 33,457 | **Failed** on [`42P05`](bugs/failed-prepare-stays.md). All else held. |
| `built-in`, a backlog of 12 MB | 4102 | 15: kills, stuck uploads, cuts, a wipe | 41,607 | 22,669 | **Failed** in the same way. |
| `built-in`, four query nodes | 4103 | 13: kills, pauses, cuts, indexes | 37,582 | 31,288 | **Failed** in the same way. |
| `fast` | 4301 | 13: stuck uploads, kills in a snapshot's install, a replaced node that lives on, an old disk | 129,303 | 22,106 | Held. |
| `fast`, five source nodes | 4302 | | | | Did not start: the source has one or three. |
| `fast`, five store voters | 4302 | 15: two voters at once, old disks, wipes | 55,137 | 21,615 | Held. 24 reads of a long feed got `72000` or `57014`, and were not timed. |
| `fast`, up to 3,615 commits/s | 4303 | 10: kills, wipes, cuts | 337,716 | 20,162 | Held. |
| `fast`, at both bounds, values of 300 kB, 200 more readers | 4304 | 13: kills in snapshots' installs, replaced nodes, a lost store | 48,897 | 37,787 | Held, through 14,268 refusals. |
| `postgres` on 18, two capture nodes | 4201 | 11, beside 67 migrations | 7,128 | 6,302 | Held. |
| `postgres` on 15, slow copies | 4202 | 11, beside 104 migrations | 7,692 | 2,781 | Held. |
| `postgres` on 18, with a standby | 4203 | 7, beside 49 migrations | 5,972 | 3,500 | Held. |
| `postgres` on 18, ids near wraparound | 4204 | 4 failovers, 3 restores, 3 kills | 5,310 | 5,294 | Held. |
| `chaos` | 4401 | 10: power losses, full and old disks | 8,805 | 9,538 | Held. |
| The leader's large packets to the store are lost | | Twice | | | **Failed**: [the lead stayed](bugs/leader-with-stuck-uploads.md). |
| Large values and DDL, with a checker of its own | 1, 2, 4 | 9 | 5,700 | 5,600 | No wrong read. Seed 2 fell 4 minutes behind 4.3 GB of log, and its last comparison timed out. |
| Upgrades under traffic from 0.2.0 and 0.3.0, both sources | | | 162,000 | 20,000 | No wrong read. One of the four runs ended before `verify`, by a mistake in its script. |
| Restores of PostgreSQL, the bucket and nodes' folders | | | | | Five bugs. |

The testers found 14 bugs or groups of bugs in all. Those who then tried to break each fix found more, and each file in [bugs](bugs) says who found it.

## After the last fixes

Another model that wrote none of the code made these runs, at a load of 30 to 190. `e284ba85` has the last change to the product. None showed a lost, doubled or wrong answer.

| commit | checker | seed | faults | commits | answers | result |
|---|---|---|---|---|---|---|
| `284fef0e` | `chaos`, small heaps | 70041160689728 | 20: kills of all, cuts, slow, old and empty disks | 16,028 | 23,832 | **Failed** [`fresh`](bugs/u1-stale-after-a-restart-of-all.md). |
| `284fef0e` | Upgrade from 0.3.0, built-in source | | | 36,620 | 8,140 | Held. |
| `284fef0e` | Upgrade from 0.3.0, PostgreSQL 18 | | Nodes were killed | 77,772 | 7,758 | Held. |
| `284fef0e` | Upgrade from 0.2.0, built-in source | | | 32,949 | 5,642 | Held. |
| `284fef0e` | Upgrade from 0.2.0, PostgreSQL 15 | | | 50,238 | 2,362 | **Broke D5**: [healthy while reads waited](bugs/healthy-while-reads-wait.md). |
| `284fef0e` | `postgres` on 18 | 770101 | 9: failovers, a restore, kills, pauses | 5,528 | 4,578 | Held. |
| `284fef0e` | `built-in` | 770102 | 20: damaged files, pauses | 43,651 | 41,059 | Held. |
| `284fef0e` | `postgres` on 15 | 770103 | 12: dropped slots, kills, wipes, cuts | 5,238 | 5,191 | Held. |
| `284fef0e` | `postgres` on 18 | 770104 | 6: damaged files | 6,114 | 12,905 | **Failed**: [capture stopped for good](bugs/damaged-row-index.md). So did a small case of it. |
| `284fef0e` | `postgres` on 18 | 770105 | | | | Did not start. The recorder saw no copy begin, probably since it was too short; the logs were not kept. |
| `284fef0e` | `built-in` | 770106 | 10: damaged files, kills of whole roles | 31,838 | 28,054 | Held. |
| `284fef0e` | `postgres` on 18 | 770107 | 10: dropped slots, restores, a failover, kills of all | 5,778 | 2,833 | Held. |
| `e284ba85` | `built-in` | 770108 | 5: a kill, pauses, a clock jump | 45,636 | 32,242 | Held. |
| `e284ba85` | `postgres` on 18 | 770109 | 13: pauses, wipes, a dropped slot, damage | 6,373 | 2,413 | Held. |
| `e284ba85` | `built-in` | 770110 | 15: wipes, old disks, cuts, kills | 35,655 | 46,860 | Held. |
| `e284ba85` | The small case of the damaged index | | 3 | | 3 | Held. |

They checked B1 to B7 and about 25 of the manual's promises, and 20 more in part. Access, limits of memory, views and the peak were not among them. No run went much above 400 commits a second.
Twice, capture copied a whole table again just after it began to read a rewritten column. No answer was wrong, and the cause is unknown.

Of the 90 outside checks, which first showed the bugs of 0.3.0, 87 held at `284fef0e`. `small-silent-differences` fails on [DDL that fires no event trigger](bugs/w12-small-silent-differences.md), which is open.
`count-during-copy-is-internal-error` [asks for the wrong thing](bugs/p7-count-during-copy.md), and `paused-capture-keeps-lease` waits for [a lock that is gone](bugs/s7-capture-keeps-its-lease.md). Each of those two has a test in its place.
