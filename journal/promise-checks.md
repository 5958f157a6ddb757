# Checks of the promises

[The promises](promises.md) were checked by a model that wrote none of the product's code: by recorded runs under faults, and by a review of `6fef4705`, the work that followed 0.3.0. [The newest check](#the-check-before-050-from-d45a50b4) comes last.
This page has every run, the failed ones too. [The checks of earlier releases](final-check.md) are apart.

## How

Every node was its own process. Each run was made once, on 8 cores that others used too, of a 32-core machine. The load is the machine's load average.

| checker | what it records, and what it compares that with |
|---|---|
| The outside recorder `built-in` | 10 or 11 nodes. Every statement and answer, against a PostgreSQL that replays the commits up to the answer's position. It reads `live`, `applied`, feeds and Iceberg. |
| The outside recorder `postgres` | Writes, partition upkeep and DDL during copies. Each read is compared with a ledger that triggers keep, and each feed is replayed. **With views**, it also reads through views that DDL replaces, renames an enum's label and rewrites columns. |
| The outside recorders `migrations`, `shortcuts` and `giant` | Random DDL; maintained answers and key lookups against PostgreSQL; transactions of 5M rows. |
| `tidewater chaos --isolate --dashboards` | Its own [16 checks](../docs/reference/guarantees.md). |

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

## The third check, of `284fef0e` and `e284ba85`

Another model that wrote none of the code made these runs, at a load of 30 to 190. `e284ba85` had the last change to the product until then. None showed a lost, doubled or wrong answer.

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

## The fourth check, of `661e323c`

Another model that wrote none of the code ran this commit on 12 shared cores, at a load of 40 to 290. It went for what the third check had left out, with three more recorders:

| recorder | what it records, and what it compares that with |
|---|---|
| `peak` | Fixed transactions of about 5 to 16 rows, at tens of thousands a second. Every answer is checked. It found all 11 wrong answers that were planted in its record. |
| `guard` | PostgreSQL with a standby and two capture nodes. Views under DDL, against the source's own answer at that commit; users, grants, exclusions and limits of memory. |
| `pairs` | Pairs of DDL whose transactions overlap, against the source. |

| checker | seed | faults | commits | answers | result |
|---|---|---|---|---|---|
| `peak`, apply paused, 11.7M rows pending | 91201 | 15: cuts, pauses, kills | 1,589,623 | 19,163 | Held. |
| `peak`, one source node, no apply node for 165 s, 22.0M rows pending | 91202 | 12: kills, pauses and cuts, two of them at over 24,000 commits/s | 2,101,035 | 18,294 | Held. The source took 60 s to restart. |
| `peak`, with S3's latency | 91203 | 5: kills, a pause | 1,614,267 | 20,093 | Held. |
| `peak`, one source node, apply paused, 33.8M rows pending | 91204 | 8: kills, a wipe, pauses, a cut | 2,572,117 | 19,653 | Every answer was right, but the record shows that it **broke D7**: [the surviving query node refused](bugs/survivor-refused-after-a-hiccup.md). |
| `postgres` on 18 | 91101 | | | | Did not start. The recorder saw no copy begin, probably since it was too short. |
| `postgres` on 18, two capture nodes | 91102 | 8: 4 failovers, and kills, pauses and wipes of capture | 5,757 | 5,011 | Held. Two copies for "a change does not fit" were not looked into. |
| `guard` on 18 | 91301 | 12: 3 failovers, cuts, kills, a wipe | 5,491 | 7,802 of views | **Failed**: [20 right passwords were refused](bugs/logins-while-the-store-is-away.md). Two more alarms were limits that the manual states, and the checker now allows them. |
| `guard` on 15, an asynchronous standby | 91302 | 23: 3 failovers, 2 crashes, a dropped slot, kills | 7,070 | 4,387 of views | **Failed** in the same way, 146 times. All else held. |
| `guard` on 18 | 91303 | 20: 5 failovers, pauses, cuts | 4,931 | 4,138 of views | Held. One view gave `55000` in `applied` for 37 s, while capture stood. |
| `guard` on 18, without DDL | 91304 | The leading capture node was cut from the store for 30 s | 2,234 | Not counted | Held, but [the other took over only after 27 s](bugs/silent-store-delayed-captures-takeover.md). |
| `built-in` | 91501 | 15: wipes, damage, clock jumps, stuck uploads, kills | 43,532 | 19,879 | Held. |
| 18 cases of overlapping DDL, in three runs on 15 and 18 | | None | | | **Failed** in 10: [an older description committed last](bugs/stale-description-commits-last.md). Every control held. One case stopped on a lock's time-out at the source. |
| `pairs` on 18 | 91401 | None | 464 pairs | 32,643 | **Failed** on that, and on [views of a renamed type](bugs/view-unreadable-after-a-type-is-renamed.md). Its prepared statements may explain three tables' `0A000`. A view got `22P02` once. |
| `pairs` on 15, without renames of schemas and types | 91402 | None | 142 pairs | 5,109 | Held. |
| Small cases of the views, the logins and the survivor, two of each | | | | | **Failed** all six times. Their controls held. |

25,000 commits a second were reached only for seconds, and only with one source node. The best five seconds had 26,013 a second, and the means were 8,000 to 11,000. Those runs had one store node.

| how far | promises |
|---|---|
| Held | B1, B3 to B6, D1, D3, D4, D13, D17 to D20, D23, D24, D34, D39, D55, D67, D90 |
| **Broken** | B2, D2, D21, D36 and D54, only under overlapping DDL; D9 and D74; D68 and D69; D7 and D92 |
| In part | B7 to B11, D5, D6, D8, D10, D14 to D16, D25, D27, D29 to D31, D33, D35, D37, D40 to D42, D44, D45, D52, D58, D60, D61, D70 to D73, D78, D84 to D86, D91. The backlog never reached its bound. |
| Not checked | B12, D11, D12, D22, D26, D28, D32, D38, D43, D46 to D51, D53, D56, D57, D59, D62 to D66, D75 to D77, D79 to D83, D87 to D89 |

## The fifth check, after the fixes that followed `661e323c`

A model that wrote none of those fixes made these runs, two at a time on 16 shared cores, at a load of up to 260. Fixes went in meanwhile. `81e84f5c` had the last change to the product when the runs ended.
None showed a lost, doubled or wrong answer.

The recorder `mix` is new, and repeats under faults the requests behind the latest bugs, with PostgreSQL as the source. Schemas are swapped, columns granted and labels added while other DDL on the table is open, and columns are rewritten.
Tables are excluded under traffic, cursors time out, a password is changed and its user removed, and new sessions log in all the time. One of two query nodes dies just after the other was paused, or starts while the store is silent. No faults were planted in its record.

| commit | checker | seed | faults | commits | answers | result |
|---|---|---|---|---|---|---|
| `fe3a7188` | `guard` on 18 | 106101 | 21: 5 failovers, a crash, kills, wipes, cuts | 4,838 | 6,111 of views | Held. |
| `fe3a7188` | `chaos` | 106102 | 3: a power loss of all, a full disk, a pause | 11,526 | 14,909 | **Failed** `progress`: [a store node's log never restarted](bugs/log-never-restarted.md). The other checks passed. |
| `ec09f2a3` | `mix` on 18 | 106105 | 9: 3 deaths of a query node, 2 exclusions, cuts, a pause | 5,388 | 9,944 | Held. The survivor served within a second each time. |
| `ebc1a48a` | `postgres` on 18, two capture nodes | 106103 | 9: dropped slots, kills, wipes, a pause | 5,605 | 1,926 | **Failed** `audit`, as told below. All else held. |
| `48462886` | The small case of the full disk | | | | | Did not start, by a mistake in its settings. |
| `48462886` | The same | | 12 full disks | | | **Failed** in the last round, and showed the deadlock. |
| `48462886` | `fast`, a backlog of 8 MB | 106104 | 10: kills, pauses, cuts | 99,180 | 11,201 | Held. It did not reach the bound. |
| `48462886` | `pairs` on 18 | 106106 | None | 58 pairs | 2,210 | Held. |
| `48462886` | `built-in` | 106107 | 7: two kills of all, a wipe, an old disk, a replaced node that lives on | 22,048 | 5,041 | Held. |
| `48462886` | `postgres` on 18, two capture nodes, many renamed labels | 106109 | 6: pauses of capture, a dropped slot | 4,558 | 1,692 | Held, but its logs show a false suspicion, as told below. |
| `48462886` | `migrations` on 15, slow copies | 106108 | A kill | 80 | 184 tables | Held. |
| `48462886` | A restore of PostgreSQL, and later of the bucket | | | | | Held. |
| `48462886` | `mix` on 15 | 106110 | 6: a start while the store was silent, an exclusion, kills, a wipe | 4,372 | 4,507 | Held. |
| `48462886` | `fast`, a backlog of 4 MB | 106111 | 8: wipes, cuts, stuck uploads | 77,224 | 14,618 | Held, through 8,780 refusals. The backlog reached 5.4 MB, which N6 allows for 64 writers. |
| `05895d70` | `postgres` on 18, two capture nodes | 106112 | 5 failovers, 5 restores | 5,269 | 1,967 | Held. One copy began again for "a deleted row was not in its copy", which was not looked into. |
| `05895d70` | `chaos` | 106113 | 10: a power loss of all, old, empty and slow disks, partitions | 11,741 | 6,889 | Held. |
| `81e84f5c` | The small case of the full disk | | 18 full disks | | | Held. The log failed 16 times and always restarted. The deadlock is a race, so this is weak evidence beside its unit test. |
| `81e84f5c` | `mix` on 18 | 106114 | 10: 3 deaths of a query node, 2 dropped slots, a crash, an exclusion, a wipe, a cut, a kill | 5,820 | 4,407 | Held. The survivor served within 2 s each time. |
| `81e84f5c` | `built-in` | 106115 | 13: a kill of all, old disks, long pauses, a store outage | 35,276 | 9,178 | Held. `live` was not read for 27 s while the store and one of two query nodes were away together, as N2 allows. |

In the run that failed `audit`, capture logged that two tables with an enum differed from the source in their columns, though only ordinary DDL had run. Its logs were not kept.
In the run with the seed 106109, a capture node that woke after it had been replaced suspected DDL that fired no event trigger, and gave up the lead 0.3 s later. Its successor had probably deleted the receipts of the commits that it still had in hand.
That the first run had this cause is inferred. If so, the warning was false and no table was copied for it. It was not fixed by `81e84f5c`.
That second run also showed that a node which makes a new copy of everything goes on naming its earlier "Capture has stopped" among its problems.

| how far | promises |
|---|---|
| Held | B1 to B7, D1 to D4, D13, D17 to D19, D23, D24, D34, D39, D46, D54, D55, D68, D69 |
| **Broken** | D5 and D12, by the full disk, until `c3352b31`; D44, by the false warning |
| In part | B8: 50,000 rows. B10: answers, not counts of files. D6: pauses. D7, D9, D10 and D74: at this load no target in seconds was judged. D8, D15, D16, D21. D22: the zone and the isolation level. D26: one kind of write. D27: time-outs. D29, D30. D31: the bound in bytes. D35 to D37, D40 to D42, D45, D47, D52, D58, D61, D70 to D73, D78, D84 to D86, D90. |
| Not checked | B9, B11, B12, D11, D14, D20, D25, D28, D32, D33, D38, D43, D48 to D51, D53, D56, D57, D59, D60, D62 to D67, D75 to D77, D79 to D83, D87 to D89, D91, D92 |

No run went above 2,000 commits a second, and none was an upgrade. DDL under `event_triggers = off`, the subject of several of the last fixes, was not run.

## The sixth check, of `4acd3087`

Another model that wrote none of the code ran this commit on 12 shared cores, at a load of mostly 50 to 240. No wrong answers were planted. It added two recorders:

| recorder | what it records, and what it compares that with |
|---|---|
| `hot` | 15 writers fight over at most 40 keys a table at the built-in source. Each books its effect in a tally, with which every read must agree. The feeds are replayed. |
| `odd` | Two-phase commit, `MERGE`, access methods, tablespaces, replica identities and odd keys in PostgreSQL. Each transaction stores every table's digest. |

| checker | seed | faults | commits | answers | result |
|---|---|---|---|---|---|
| `peak` | 120101 | 7: a pause, cuts, a kill, a wipe | 1,738,234 | 18,206 | Held. |
| `peak`, one source node | 120113 | 8 of query nodes, four of them at over 24,000 commits/s | 2,154,358 | 11,292 | Held. |
| `fast`, five store voters, at both bounds | 120102 | 13: stuck uploads, old disks, two voters at once, kills | 34,212 | 25,137 | Held, through 8,259 refusals. The backlog reached 1.9 MB for a bound of 1 MB, which N6 allows. |
| `built-in` | 120111 | 12: damage, a wipe, an old disk, cuts, a stuck upload | 33,475 | 33,453 | Every answer was right, but `live` stood for 30 s: [the store's leader could not replicate](bugs/leader-that-cannot-replicate.md). |
| `chaos` | 120107 | 6: 2 power losses of all, old disks, a full disk | 5,846 | 1,802 | **Failed** [`fresh`](bugs/u1-stale-after-a-restart-of-all.md): 29 reads were about 37 s stale. The other checks passed. |
| `chaos` | 120115 | 9: full disks, power losses | 8,023 | 1,546 | Held. |
| `postgres` on 18, two capture nodes | 120103 | 9: a failover, crashes, a dropped slot, kills, a wipe, a cut | 5,446 | 2,951 | Held. |
| `mix` on 15 | 120110 | 12: exclusions, cuts, pauses, kills | 4,420 | 10,143 | Held. |
| `guard` on 18 | 120117 | 14: 2 failovers, a crash, cuts, wipes, kills | 3,092 | 4,301 of views | Held. |
| `odd` on 18 | 120106 | 4: crashes, pauses | 428 | 3,722 | Held. |
| `odd` on 15 | 120116 | 3: a kill, a pause, a crash | 345 | 3,982 | Held. |
| `hot`, one source node, with DDL | 120105 | None | 17,065 | 2,436 | Held. |
| `hot` | 120114 | The leader was killed and paused | 11,580 | 2,922 | Held. |
| A key is inserted again after DDL | | None | 2,446 | 6 cases | **Failed** 3 of 3: [a second insert was accepted](bugs/second-insert-of-a-key.md). The controls held. |
| The same after a change of leader | | 4 kills | 431 | 4 cases | **Failed** 2 of 2. The controls held. |
| Key runs | 120104 | | | | Did not start, by a mistake in its script. |
| Key runs and users | 120108 | A pause, a restart | | 6 checks | The checks of users held. The rest did not run, since the script found no key run. |
| Key runs | 120109 | A lost run, a short run, an emptied bucket | 14 | 860 | **Failed**: [the short run stopped apply](bugs/damaged-key-run-stopped-apply.md). No answer was wrong. Recovery from the emptied bucket was not tried. |
| Key runs | 120112 | A short run | 5 | 467 | **Failed** in the same way. The control held. |
| One voter's large packets, or all, are lost | | 8 | | Not checked | **Failed**: [the leader stayed](bugs/leader-that-cannot-replicate.md), at the source 2 of 2 times and at the store 1 of 2. The controls held. |
| The same, store only | | 4 | | Not checked | Held. |

25,000 commits a second were not sustained. The best 30 s had 23,600 a second, with one source node, one store node and about 3 rows a commit.

| how far | promises |
|---|---|
| Held | B5 to B7, D1 to D4, D13, D17 to D20, D23, D24, D31, D34 to D37, D39, D46, D55, D67, D84, D85, D90 |
| **Broken** | B2, B3 and D29, by the second insert; D5, and B1 as a stall of `applied`, by the key run; D5, and D7 if a partial cut counts, by the lost packets; B4, after a power loss of all |
| In part | B8: 40,000 rows. B9: 0.9M rows. B10, B11, D6, D8 to D12, D14 to D16, D21, D22, D25 to D27, D30, D32, D40 to D42, D44, D45, D47, D48, D52, D54, D58, D61, D66, D68 to D74, D78, D86, D91 |
| Not checked | B12, D28, D33, D38, D43, D49 to D51, D53, D56, D57, D59, D60, D62 to D65, D75 to D77, D79 to D83, D87 to D89, D92 |

## The seventh check, after the fixes that followed `4acd3087`

A model that wrote none of the code made these runs, one at a time on 12 shared cores, at a load of 35 to 190. Fixes went in meanwhile. None showed a lost, doubled or wrong answer.
Wrong sums and digests, a doubled key, a doubled feed row and positions that go back were planted in copies of the records of `hot` and `odd`, and all 12 were found.

| commit | checker | seed | faults | commits | answers | result |
|---|---|---|---|---|---|---|
| `1b7b7bcc` | `hot`, with DDL | 130101 | The leader was killed and paused | 3,021 | 1,806 | Held. |
| `1b7b7bcc` | `postgres` on 18, two capture nodes | 130102 | 7: 3 failovers, a restore, a crash, a kill, a backlog | 4,930 | 4,190 | Held. A copy of everything began four times, which was not looked into. |
| `c74bb859` | `fast` | 130104 | 9: lost large packets, kills, a wipe, and 3 fresh query nodes with 540 time-outs | 69,364 | 10,351 | Every answer was right. But nothing committed for 13.5 s, since [the source's leader stayed](bugs/leader-that-cannot-replicate.md), and the store's leader restarted, as told below. |
| `c74bb859` | `migrations` on 18 | 130105 | A kill and a pause of capture | 61 with DDL | 108 tables | Held. Only 3 ran while capture stood. |
| `c74bb859` | The source leader's large packets are lost | | 5 | | Not checked | Commits resumed after 10 to 14 s. |
| `66d35ca0` | `odd` on 15 | 130103 | 3: a kill, a pause, a crash | 268 | 1,712 | Every answer was right, but it **broke D44**: DDL that was unread at the crash caused needless copies, a known issue. |
| `f6affc2d` | The leader loses large packets to one follower, and all to the other | | 1 | | Not checked | **Failed**: [no commit in the 39 s that were watched](bugs/leader-that-cannot-replicate.md). |
| `f6affc2d` | `postgres` on 18, two capture nodes | 130106 | 4 failovers, 2 pauses | 4,787 | 2,940 | Held, with no copy of everything. Some tables were copied again for lost receipts. |
| `848c8bd8` | `built-in` | 130108 | 14: cuts, pauses, wipes, kills | 32,310 | 36,727 | Every answer was right, but it **failed** on an early `72000`, as told below. |
| `848c8bd8` | `postgres` on 15, two capture nodes | 130109 | 6: 2 failovers, a restore, cuts, a backlog | 4,045 | 3,919 | Held. |
| `4021df22` | `hot`, with DDL | 130110 | The leader was killed | 16,788 | 2,436 | Held. |
| `4021df22` | `odd` on 18 | 130111 | 3: a kill, a pause, a crash | 225 | 2,462 | Every answer was right. Its log shows such needless copies too. |
| `bec9230a` | The leader loses large packets to one follower, and all to the other | | 1 | | Not checked | **Failed** in the same way, though this commit has the fix `5e241580`. |

The author of [the next fix](bugs/leader-that-cannot-replicate.md), `bc70bbd9`, ran that last case once more. Commits resumed after 11 s.

With `tables.retention = 12s`, a query node was cut off for 24 s. Just after the cut, four of its reads got `72000`, though they had lasted only 0.5 to 5.4 s. It then recovered by itself.
It probably served from a version whose change objects had expired, which [an earlier fix](bugs/p14-snapshot-too-old-early.md) should prevent. That was not traced, and not fixed when the runs ended.

When a wiped store node came back, the sound leader restarted its log for "Log entry not found: index = 0". The store had no leader for about 2 s, which is within D7. It showed once, and was not fixed when the runs ended.

| how far | promises |
|---|---|
| Held | B1 to B6, D1 to D4, D17 to D19, D23, D24, D34 to D37, D39, D46, D84, D85 |
| **Broken** | D7, if a partial cut counts; D15, by the early `72000`; D44, by needless copies |
| In part | B8: 40,000 rows. B10: answers, not counts of files. D5, D9, D10 and D40: recovery, not times. D6: pauses. D8: kills and wipes. D20, D21, D27, D29, D30, D32, D42, D45, D47, D52, D58, D61, D66, D67, D86, D91 |
| Not checked | B7, B9, B11, B12, D11 to D14, D16, D22, D25, D26, D28, D31, D33, D38, D41, D43, D48 to D51, D53 to D57, D59, D60, D62 to D65, D68 to D83, D87 to D90, D92 |

No run went above about 1,000 commits a second, reached the backlog's bound, or was an upgrade. Users, views, exclusions and DDL under `event_triggers = off` were not run.

## The eighth check, at `8cc60f23`

A model that wrote none of the code made these runs, one at a time on 10 shared cores, at a load of 16 to 219. No commit was lost or doubled, and no answer that was compared with the source or a replay was wrong.
No wrong answers were planted, and the new checkers `edges` and `rest` have never been seen to fail.

| checker | seed | faults | commits | answers | result |
|---|---|---|---|---|---|
| `built-in`, 11 nodes | 140101 | 15: lost large packets, cuts, kills, pauses, a clock jump, a twin | 37,809 | 12,598 | Held. But nothing committed for 12 s, `live` once stood for 24 s under three faults, and 3 of 46 Iceberg reads got errors. |
| `postgres` on 18, two capture nodes | 140102 | 8: dropped slots, a failover, a restore, a crash, a backlog, wipes | 4,534 | 4,072 | Held. |
| `fast`, with small bounds and store errors | 140103 | 4: lost large packets, a kill of all, apply without the store | 127,252 | 24,290 | Held, with 1,434 refusals at the bound. Nothing committed for 10 s and 16 s. |
| `peak`, `query.agreement = off` | 140107 | A query node killed, and the source's leader paused, at 13,000 commits a second | 503,945 | 3,893 | Held. Nothing committed for 12 s around the pause of 10 s. |
| `tidewater chaos --isolate --dashboards` | 140108 | 5: power losses, a slow disk, a cut, a pause | 4,059 | 5,511 | Held. |
| `guard` on 18 | 140104 | 11 | | | Void: its arguments let it wipe the only store node. |
| `guard` on 18 | 140110 | 8: 2 failovers, a crash, kills, a cut, lost stores | 2,511 | 3,414 | **Failed** in one read, of a `security_invoker` view over a table without a grant. |
| Unread swaps of names | 140112, 140113 | 20 crashes | | 10,480 | Held. |
| `edges`: keys of every type, edge values, widenings | 140105, 140106 | | | | Neither finished, by mistakes in the script. |
| `edges`, built-in source | 140105 | 5: kills, pauses | 1,124 | 3,297 | Held. |
| `edges` on 18 | 140106 | 3: kills, a pause | 1,429 | 4,420 | Held. One `index create` exited 1. |
| The age of a feed's entries, twice | | None | 750 | 4 cases | **Failed** in the second run: the feed of a trickle of writes did not expire. |
| Commits of odd forms | | None | 149 | 8 cases | **Failed** in one: apply ran out of heap after 1,500 columns were added. |
| Added columns, three times | | Apply was killed | | 9 cases | **Failed** in the same way in three. The controls held, and so did a query node. |
| `rest` | 140111 | All down, two store disks emptied, a damaged snapshot | 21 | 13 checks | Held. |
| Pins of a lost query node, twice | | 3 kills | | 3 cases | **Failed** 2 of 2: deleted values stayed in log entries. The control held. |

| how far | promises |
|---|---|
| **Broken** | D76, by the feed and the pins; D5, and B1 as a stall of `applied`, by the added columns; D54 and D70, by one read. D7's targets were missed in three runs, at this load. |
| Held | B2 to B7, D1 to D4, D13, D17 to D20, D23, D24, D28, D31, D34 to D37, D39, D46, D50, D84, D85, D90. B1 and D5 in all other runs. |
| In part | B8: 120,000 rows. B9: 1.7M rows pending. B10: answers, not counts of files. B11: 16,300/s for 5 s. D6: pauses, one clock jump. D8: two power losses, wipes, no old disk drawn. D9, D10, D12, D40, D74: recovery, not times. D11: one twin. D15: no early `72000`, one look at garbage. D16: no false alarm. D21, D25, D29, D91: the statements of `edges`. D26, D49, D61: a few requests. D27: time-outs. D30. D33: a damaged snapshot at a start; no statement met a bad block. D41, D55, D68, D69, D72, D73: the cases of `guard`. D42: the application's DDL. D44: needless copies after lost receipts recur (known). D45: memory not measured. D47, D48: nothing lost, no damage to the store. D52. D58, D78: no query node ended. D66: only the triggers above. D67. D77: one feed of 8,000 steps, counted. D86: 4 catch-ups, no standby. |
| Not checked | B12, D14, D22, D32, D38, D43, D51, D53, D56, D57, D59, D60, D62 to D65, D71, D75, D79 to D83, D87 to D89, D92 |

## The ninth check, at `86e48986`

A model that wrote none of the code made these runs at a load of 100 to 290. **Its table of runs and its recorders were lost** before they were entered here, so only its findings are known, and it counts for no promise as held.

| what broke | how |
|---|---|
| B4 | `chaos` with seed 150116 failed `fresh` after a restart of all nodes, a known issue. In a run of `guard`, `live` was 42 s behind. |
| D21, D23, D76 | The known issues of the cast of an `oidvector`, endless recursions, nulls in a feed and a lost query node's pins. |
| D68 | An array of two dimensions got `0A000` through a view, a known issue. |

The upgrades and the outside checks ran beside it, and their logs were lost unread.

## The tenth check, at `86e48986`

A model that wrote none of the code made these runs, one at a time on 10 shared cores, at a load of 26 to 154. No commit was lost or doubled, and no answer that was compared with the source, a model or a replay was wrong.
Two new bugs end a node, both with long text keys: apply at every start, and a query node in a large scan. Their causes come from reading the code, not from a heap dump, and no heap over 1 GB was tried.
A wrong record was planted for `packs` only, which found it.

| checker | seed | faults | commits | answers | result |
|---|---|---|---|---|---|
| `built-in` | 160100 | | | | Void: `nft` was missing. |
| `built-in`, 11 nodes | 160103 | 11: 2 old disks, a cut, pauses, a twin store node, a storm on the source, kills of the store and of all, `pause apply` | 56,296 | 49,512 | Held. But nothing committed for 22 s and 16 s, and `live` stood for 35 s and 19 s, under several faults at once or a kill of all. 7 of 88 Iceberg reads got errors. |
| `postgres` on 18, two capture nodes, migrations and partition upkeep during copies | 160101 | 12: 2 dropped slots, a crash, 2 restarts, kills, pauses, a wipe | 5,460 | 2,886, and 30 feeds | Held. |
| `migrations` on 15 | 160102 | 2 kills | 108 | 248 tables | Held. |
| `packs`: rows that share a key's first column, chunked transactions, rollbacks | 160111 | 6 on the source: kills, pauses, wipes | 1,844 | 3,918 | Held. |
| `packs`, with a 512 KB cache, capture by a follower asked for, dense storage | 160114 | 4: kills, a kill of all sources, a pause | 1,111 | 2,595 | Held. |
| `packs`, with a planted record | 160116 | None | 56 | 158 | Failed, as it must. |
| `odd`: one row changed 300,000 times, 10,000 truncations, 10,000 dropped tables, 2,000 tables, long keys | 160110 | None | 801 | 26 | **Failed** with long keys: apply ran out of heap. The others held, but the feed with the truncations took 10 to 19 s to read. |
| `odd`: 1M long keys in one COPY, and an update of all | 160112 | `pause apply` | 7 | 7 | **Failed** in the same way. `live` was right. |
| `odd`: a default of 8 KB on 600,000 rows; 1,500 columns | 160115 | None | 107 | 8 | Held. |
| `odd`: values of 24 MB; a crowd of 1,500 readers and 200 writers | 160113 | 5 kills | 9,430 | 61,092 | Held. |
| Apply with long keys, keys of 500 bytes, PostgreSQL, twice | | None | 100 each | | **Failed** 2 of 2, in the second at 4 starts of 4. The first did not count its restarts, by a mistake in the script. |
| Apply with long keys, controls: a bigint key (twice), keys of 100 bytes (twice) and of 200 | | Apply down in two | | 5 cases | Held. One more control is void: it was ended by mistake. |
| A scan with long pending keys, three forms | | Apply down | | 3 cases | **Failed** 3 of 3: the query node ran out of heap. The control, with a bigint key, held. |
| `killed-while-installing-a-snapshot` | | Kills | | 3 checks | Held. |
| `replaced-store-node-keeps-its-name` | | A replaced node that lives on, or returns | | 4 checks | Held. |
| `stuck-upload-hangs-apply`, whole | | | | | Void: `paused_store_node` gave no verdict within 200 s. |
| `stuck-upload-hangs-apply deaf_proxy` | | A stuck upload | | 2 checks | Held. |
| `source-leader-without-store` | | The leader loses only the store | | 1 check | Held. |
| `attach-during-copy` | | None | | 2 checks | Held. |

| how far | promises |
|---|---|
| **Broken** | B1 (as a stall of `applied`), D5 and B8 (bounded memory), by apply's heap. B9, D58 and D60, by the scan. |
| Held | B2 to B6, D1 to D4, D13, D17 to D20, D23, D24, D34 to D36, D91. B1 and D5 in all other runs. |
| In part | B10: answers, not counts of files. D6: pauses, no clock jump. D7: service went on, but its targets were not measured for single faults. D8: kills, wipes and two old disks, no power cut. D9, D10, D40, D61: recovery, not times. D11, D47, D50: the replaced store node. D12: a leader without the store, no full or slow disk. D15: no early `72000`, no look at garbage. D16, D44: no false alarm. D21, D25, D29, D30: the recorders' statements. D27: time-outs. D37: large values and keyless tables, not every type. D39: restarts and lost slots, no failover or restore. D45: memory not measured. D52: 81 PyIceberg reads. D66: only the triggers above. D84, D86: what `postgres` drew, no standby. D90: asked for, but who captured was not looked at. |
| Not checked | B7 and D31 (no bound was reached), B11, B12, D14, D22, D26, D28, D32, D33, D38, D41 to D43, D46, D48, D49, D51, D53 to D57, D59, D62 to D65, D67 to D83, D85, D87 to D89, D92 |

Two more testers (models) took the clients and the operator's tools at the same commit. Under kills and pauses, 11,235 commits and 23,706 reads held for the first, and 13,700 commits through 30 operator steps for the second. In plain use they found three wrong answers, two leaks of excluded values, tables that left the mirror after a dump, a false alarm of `verify` and a replica identity that was undone. Each has its file in [bugs](bugs).

**No check followed the last fixes.** Testers tried most of them at `c5bfa062`, without faults under load. The outside checks, the benchmark and the upgrades were not repeated on the final code.
The four upgrades from 0.2.0 and 0.3.0 passed under traffic at `a3380e44` with the fix `4afe381b`, with 12,554 to 17,426 commits each. In an earlier, void run at a high load, the built-in source's former leader was not healthy 120 s after its restart, which was not traced. A last run reached no check at a load of 200.

## The check of row security, feeds and held tables, from `00b923ca`

A checker (a model) that wrote none of the code made these runs, two at a time on 32 shared cores, at a load of 30 to 420. No commit was lost or doubled, no answer was wrong, and no tenant saw another's row.

The new recorder `tenants` has five pooled connections on each query node, to `live` and `applied`. They switch among 12 tenants with `set_config`, `SET LOCAL`, `SET ROLE`, savepoints and blocks.
Its policies call SQL functions, one of them `SECURITY DEFINER`, and a child table has an `EXISTS` policy. One table is partitioned, with large values and no key.
About once a second a commit changes a policy or a function, revokes or grants a privilege or a membership, swaps a table or drops a partition.
SQLite replays the commits with the policies written out, and a second slot says where each ends. PostgreSQL's own answers check that model, about 1,000 times a run.

`postgres` now takes the skip off a position before it compares a read with the log. It also has three readers that follow feeds from their last position, and must always hold the table's rows.
`built-in` accepts `72000` for a feed only where a table gave its name away after the read's bound, and demands it where a dropped table had later entries. "Held at once" means `source.max_table_wait = 1ms`.

| commit | checker | seed | faults | commits | answers | result |
|---|---|---|---|---|---|---|
| `00b923ca` | `built-in`, 11 nodes | 140801 | 7: a cut, pauses, a twin query node, a storm, kills of all sources and of all nodes | 47,724 | 19,258 | **Failed** the older check, on 8 reads of feeds that got `72000`. Each asked for a namesake's entries, as the manual now says. The same record held under the new rule, and 13 planted faults were found. |
| `00b923ca` | `postgres` on 18, held at once | 140802 | 6: cuts, kills, a wipe, a crash of PostgreSQL | 6,317 | 2,411, and 35 feeds | Held. 2,994 more reads got `55000`. |
| `00b923ca` | `tenants` on 18, held at once | 140803 | 13: pauses, cuts, old disks, a wipe, a kill, a crash of PostgreSQL, `pause apply` | 6,771 | 5,224 | **Failed** the first form of the check, on 9 reads that got `42501` since a policy changed while they ran. The manual says so. The same record held once each such error had to have a change of that policy during its read. 5 planted faults were found. |
| `00b923ca` | `postgres` on 15 | 140804 | 5: 2 crashes of PostgreSQL and capture together, pauses, a wipe | 5,765 | 2,743, and 37 feeds | Held, through 2 skips of positions. |
| `00b923ca` | `tenants` on 15, three query nodes, no result cache, fewer changes of rules | 140805 | 11: cuts, kills of the store and of all nodes, a crash of PostgreSQL | 7,071 | 8,639 | Held. At least 737 answers were maintained, and 1,795 came by key. |
| `00b923ca` | `postgres` on 18, held at once | 140806 | 9: 2 lost slots, 2 failovers, a restore, wipes, a crash of both | 6,860 | 4,879, and 39 feeds | Held. After a restore, reads are compared with the ledger but not with the log. |
| `00b923ca` | `tenants` on 18, held at once | 140807 | 8, most on capture: kills, a wipe, a lost slot, 2 crashes of both | 6,233 | 8,093 | Held, through 2 skips. |
| `00b923ca` | `shortcuts` on 18 | 140808 | Kills of capture and apply now and then | | 2,506 | Held. |
| `aae04731` | `built-in`, 10 nodes | 1408100 | 10: cuts, an old disk, a wipe, a clock jump, a twin source, a storm, a kill of apply | 47,570 | 12,145 | Held. |
| `aae04731` | `postgres` on 18, held at once | 1408101 | 5: kills, a lost slot | 4,607 | 1,959, and 27 feeds | Held. |
| Row security's fixes before they landed as `42085815` | `tenants` on 15, held at once | 1408102 | 5: a stop, a pause, a cut, a kill, a crash of PostgreSQL | 3,812 | 5,049 | Held. Capture got no fault, by a mistake in the script that was then mended. |
| `b3c13722` | `built-in`, `source.max_pending_rows = 100000`, `changes.retention = 30s` | 140811 | 12: kills, pauses, cuts, a wipe, `pause apply` | 30,258 | 12,560 | Held. 512 writes got `53000`. |
| `b3c13722` | `tenants` on 18, held at once | 1408212 | 14: cuts, pauses, a kill, an old disk, `pause apply` | 4,502 | 6,689 | Held. |
| `b3c13722` | `migrations` on 15, held at once | 140812 | 2 kills | 238 with DDL | 742 tables | Held. |
| `000c3d9a` | `postgres` on 15, held at once | 1408311 | 10: kills, wipes, a pause, a lost slot, a crash of PostgreSQL and one of both | 4,252 | 2,944, and 31 feeds | Held, through a skip. |
| `000c3d9a` | `tenants` on 18, held at once | 1408312 | 13: kills, a wipe, an old disk, a cut, a pause, a lost slot, 4 crashes of PostgreSQL, `pause apply` | 5,163 | 9,655 | Held, through a skip. A policy's function must now have its newest body, as the manual says since `a63aeb65`. |
| `064fc4dc` | `built-in` | 1458460 | 12 | 29,378 | 21,955 | Held. This and the next two ran after the last fixes. |
| `064fc4dc` | `postgres` | 1458461 | 7: a cut, a lost slot, kills, a pause, wipes | 4,369 | 2,168, and 31 feeds | Held. |
| `064fc4dc` | `tenants` | 1458462 | 15 | 3,997 | 7,944 | Held. |

- A statement that is running when its policy changes can get `42501`, though it has sent no row. PostgreSQL would answer it. That happened 2 to 20 times a run.
- In run 140801 nothing committed for 33 s and 22 s, after kills of all sources and of all nodes, at a load of 400.
- In each `built-in` run 5 to 9 reads through Iceberg got errors, such as a node that was down or an expired position. 50 to 67 were answered.
- A table that is held at once, and keeps getting updates that leave out large values, was closed for most of its run.

| how far | promises |
|---|---|
| Held | B1 to B6, D1 to D5, D13, D17 to D20, D23, D24, D34, D35, D95, D96 |
| In part | B7, D31: pending rows, not the backlog or PostgreSQL's guard. B10: answers, not counts of files. D6 to D9: recovery, not times, and no power cut. D36, D39: the recorders' changes and faults. D37: large values and keyless tables. D52: PyIceberg. D93, D94, D99: `--as-source` and the recorder's 13 statements, with no column privileges, cursors or indexes. D97: within 8 s of commits. D98: one failing expression. D100: no read from before an expired entry, and no unrelated types. D101: restarts, not a restore of the bucket. D102: answers, not delays. |
| Not checked | B8, B9, B11, B12, D103, and the other D rows |

## The check of tenant runs and slices, from `b68a6623`

A tester (a model) that wrote none of the code made these runs, two at a time on 32 shared cores, at a load of 120 to 320. No commit was lost or doubled, no answer was wrong, and no node ended by itself. Each failure below was the checker's.

The new recorder `slices` has 60,000 orders of 200 tenants. One has 21,000, and one about 16,400. Lines are their children and parts their grandchildren, and tags join them by a text that is not unique.
Rows move between tenants and parents in most commits. Every few seconds one commit is an upheaval: `TRUNCATE`, an update of 250,000 rows, a swap of the large tenants, or a column that is replaced or widened.
With PostgreSQL it may also change a type, refill the tenant or a join column, cause a new copy of the lines, or truncate, drop, detach and attach a partition.
Eight readers on each query node use `live`, `applied`, policies, blocks of up to 40 s and time-outs from 1 ms. SQLite replays the commits up to each read's position. An eighth of the statements outside blocks are `EXPLAIN`,
and a run fails unless those name both runs and slices, for small and large tenants and for all three generations.

| commit | checker | seed | faults | commits | answers | result |
|---|---|---|---|---|---|---|
| `b68a6623` | `built-in` | 1723000 | 10 | 28,464 | 16,221 | **Failed** on one `EXPLAIN` of a feed, which got the `72000` that its query must get after a swap of names. The same record held once the rule for queries covered `EXPLAIN`. |
| `b68a6623` | `postgres` on 18 | 1723001 | 8: kills, a wipe, a lost slot, 4 crashes of PostgreSQL | 4,718 | 3,095, and 28 feeds | Held. |
| `b68a6623` | `slices` on 18, 18 upheavals | 172401 | 10: kills, a wipe, pauses, cuts, a store outage | 2,678 | 5,261 | **Failed** on 70 prepared statements that got `0A000` after a change of type. PostgreSQL refuses 59 of them too, and the manual names the others. The same record held with that rule. |
| `b68a6623` | `slices`, built-in, `tables.retention = 8s`, 11 upheavals | 172402 | 10: the same, and `pause apply` | 1,598 | 8,916 | **Failed** on 87 such errors, and then held. One check of this record hung in the checker's own pool of processes. |
| `0a5c390c` | `slices` on 15, S3's latency, caches of 32 and 4 MB, no shapes or reused answers | 173103 | 13: 4 store outages, pauses, cuts, `pause apply` twice | 4,435 | 14,086 | Held. 225 answers came in blocks older than the overlay's 30 s. |
| `0a5c390c` | `slices`, built-in, DuckDB only, `tables.retention = 4s`, small caches | 173104 | 13: 3 store outages, pauses past the retention, cuts, `pause apply` | 3,170 | 12,020 | Held. Each of 83 `72000` came after the retention. |
| `0a5c390c` | `tenants` on 15 | 1737002 | 17: 3 lost slots, 2 crashes of PostgreSQL, cuts, pauses, an old disk | 6,292 | 8,302 | Held. 5 planted faults were found. |
| `85c4a5ed` | `slices`, built-in, `tables.retention = 8s`, a cache of 48 MB | 1747003 | 7 | 2,065 | 10,459 | Held. |
| `85c4a5ed` | `slices` on 18 | 1747004 | 11 | 3,566 | 13,138 | Every answer was right, but it **failed** the rule on plans. Only seven showed a route for a large tenant's parts, all during faults and upheavals, and none named runs. The recorder now first asks a restarted node for plans. |
| `85c4a5ed` | `slices`, built-in, with the same settings | 1750013 | 16 | 2,876 | 14,420 | Held. |
| `85c4a5ed` | `slices` on 15 | 1750014 | 13 | 4,729 | 17,307 | Held. |

| scenario | result |
|---|---|
| A column that four indexes hold is excluded, with `tables.purge_within = 24s` | No slice served it, and no object had its values 23 s later. |
| Text grows to 4 kB, 100 kB, 200 kB and 5 MB, with 256 MB for apply | Right answers, and no node ended. But the runs then covered only 12 of 30,000 orders and 4,135 of 30,000 lines. The manual names that limit. |
| 9 or 69 queries wait for one cold slice while the store is paused, for 6 or 25 s | Each time-out came within 0.4 s, that of the loading query too. The others were answered afterwards, none with `53000`. A warm tenant was answered meanwhile. |
| Tenants and join columns of 12 pairs of types, with equal values spelled differently, children without keys, and swapped names and enum labels | Right answers. Plans named no slice for `numeric` without a scale, `char(n)`, `bpchar`, `citext`, `interval` or floats. |
| 160 connections to a node that counts one core | 10,711 right answers and 9,917 `53000`, and no other error. |

The scenarios first failed three times by their own mistakes: a missing Python package, a search for runs by their objects' names, and an insert into a dropped column.

| how far | promises |
|---|---|
| Held | B1 to B6, D1 to D5, D13, D17 to D20, D23, D24, D34, D35, D95, D96, D104 to D107 |
| In part | B8: 250,000 rows. B9: apply paused for up to 40 s. B10: answers, not counts of files. D6 to D9: recovery, not times, and no power cut. D15: no early `72000`. D27: time-outs and hang-ups, no cancel request. D36, D39, D93, D94: the recorders' changes, faults and statements. D108: not who is refused, and without writes. D109: answers, not where a value came from. |
| Not checked | B7, B11, B12, and the other D rows |

## After the fixes to tenant runs and capture

All eight recorders ran side by side at `d6dcdfb3`, on seeds 1755300 to 1755304. Nothing was lost, wrong or leaked. Seven held.

`built-in` **failed** D15, with 23,381 commits, 10 faults and 12,811 right answers. Four reads of feeds got `72000` although no entry was missing.
Each bound lay between the drop of a table and the creation of another of its name (18,143 and 18,340; 7,208 and 14,650). The check was left as it is, and the refusal is a known issue.

At `272cbe52`, after the last fixes, all eight held on seeds 1838590 to 1838594. That refusal is not mended; these seeds did not meet it.

## The check of many query and apply nodes, from `a7ad9397`

A tester (a model) that wrote none of the code made these runs, on 32 shared cores at a load of 150 to 500. No commit was lost, no answer was wrong, no position went back, and no tenant saw another's row.

`slices` and `tenants` ran with five or six query nodes, two or three apply nodes, `query.divide_tenants = always` and `query.spread_rows = 0`. `slices` had 16 to 32 MB of memory cache, and gained invoices whose tenant can differ from their order's.
New faults kill, pause or split off two nodes at once. A run fails unless the metrics show that owners answered and queries were spread. For `slices` they must also show hedges, and slices on disk.

| commit | checker | seed | faults | commits | answers | by owners, hedged, spread | result |
|---|---|---|---|---|---|---|---|
| `a7ad9397` | `slices` on 18 | 2037006 | 10 | | | | Void: out of time. About one read in nine passed its 8 s. |
| `a7ad9397` | `tenants` on 15 | 2037007 | 6 | 4,037 | 9,562 | 6,587, 291, 0 | **Failed** on 3 answers under a new grant and an older function. Grants overtake capture's backlog and functions do not, as the manual says. The same record held with that rule. |
| `a7ad9397` | `slices`, built-in | 2038005 | 8 | 2,274 | 10,372 | 5,260, 239, 0 | Out of time while checking. The record then held, but nothing was spread. |
| `a7ad9397` | `slices` on 18 | 2044006 | 12 | 3,405 | 3,377 | 2,136, 313, 0 | All answers were right, but it **failed** since nothing was spread. Some reads now ask for DuckDB. |
| `a7ad9397` | `tenants` on 18 | 2044017 | 8 | 3,550 | 5,071 | 3,471, 410, 566 | Held. |
| `a7ad9397` | `slices`, built-in | 2048005 | 6 | 1,879 | 2,824 | 1,198, 228, 569 | Held. |
| `a7ad9397` | `builds`: three apply nodes of 160 MB index 4.7M rows, with lines before their orders | 2041 | 10 | 451 | 1,800, afterwards | 895 by owners | Held. The runs covered all rows, and each node had run jobs. |
| `a7ad9397` | `bench failure`, the portal on five query nodes | 6697053847618 | 3 | 300 a second | 651 checked | | Held, and no query failed after training. |
| `8e53e5f2` with the fix to shedding | `slices` on 15 | 2053016 | 7 | 2,595 | 2,491 | 1,761, 200, 407 | Held. |
| The same | `built-in`, five query nodes | 2053010 | 7 | 21,492 | 42,613 | | **Failed** D15 on 3 feed reads, by the known needless `72000`. All else held. |
| `ce521ca8` | `tenants` on 15 | 2057007 | 7 | 4,132 | 4,469 | 3,045, 468, 501 | Held. |
| `ce521ca8` | `postgres` on 18 | 2058001 | 4 | 5,514 | 1,839, and 27 feeds | | Held. |

- **Two query nodes killed together:** another answered 0.16 and 0.40 s later, in the two runs that measured it.
- **A voter with an old disk:** two voters deleted and replaced objects while the third was cut off. Then the leader was paused, and the second restarted on a copy from before. In three turns no read got the old object. With sound voters, a read beside a paused leader took 80 ms.
- **Shedding without a fault, mended.** A node that had no fault shed its clients for being behind, while a store node was cut off. Two symptoms show only on a node that has reads, and one that was slow from its own load counted as well.
  Now neither such a node nor one whose machine is nine tenths busy covers for another. A run of 45 s without faults did not provoke it, so only `SickLeaveTest` shows the change. No node shed in the later runs of `slices`, `tenants` and `built-in`.
- **`AgreementIT` failed twice at a load of 250:** a login just after `tidewater start` was refused, since the node was warming up. That command waits 20 s at most. Counting those from the first answer of the node did not help.
- **The simulation's operator** asked the membership itself whether it was needed. It now goes by the manual's rule.

| how far | promises |
|---|---|
| Held | B1 to B6, with owners, hedges, spread queries, slices on disk and preloading |
| In part | B8: 250,000 rows. B10: answers. Failures: recovery, not the targets for time. Draining: answers, not that transactions finish. Builds: nothing showed whether a merge was divided by ranges. |
| Not checked | B7, B9, B11, B12, slow disks, lossy links, three members that die together, upgrades, the companion and `as_of` |

### After the last fixes, at `2717999d`

Five recorders ran side by side, once, at a load of 200 to 340. None found a loss, a wrong answer, a leak or a position that went back, in about 22,000 answers. **Two failed.**

| recorder, seed | faults | result |
|---|---|---|
| Slices on five query nodes, 2147475 | 7 | Held |
| Slices on six, with PostgreSQL, 2147476 | 7 | **Failed:** before any fault, one read and its `EXPLAIN` took 14.5 s under a time-out of 8. It was not traced. 418 others timed out. |
| Tenants under row security on five, 2147477 | 10 | Held |
| The built-in source, 2147470 | 7 | **Failed:** two reads of a feed got `72000` early. They look like the known issue, and were not traced. |
| PostgreSQL, 2147471 | 4 | Held |

### The early `72000` of feeds, traced

`built-in` ran on seed 9004901 at `59e2f52a`, with more frequent DDL and only the quick compiler, at a load of 50 to 200: 4 faults, 35,027 commits, 51 with DDL, and 22,147 right answers.

- **D15 failed on 35 feed reads, by a rule from 0.4.0.** In each, the table's name had been dropped or renamed away after the read's bound, and [the manual](../docs/reference/change-feed.md#missed-entries) has such a read fail. None of 1,227 answered feed reads had such a bound. The same record held with that rule, checked both ways.
- **D7 failed.** Before any fault, a query node turned its clients away since its calls to its peers were slow, and 12 reads lost their connections. The 11 nodes had 8 cores that others used too. That is open.

In the same check, `postgres` held on seed 9004902, `shortcuts` held, and `bench failure` had 780 right answers. Their records were not kept, and these results were entered later.

## New routes and policies before they landed

Each was tried apart from its own tests, on a cluster of small heaps with PostgreSQL 15 or 18 as source and as judge. The machine's load was 60 to 85, so the runs are short and say nothing of speed.

| what | tried | result |
|---|---|---|
| Materialized views | 103 random transactions with refreshes, savepoints, prepared commits and swapped names, while capture was paused and killed. Grants, a feed, and a later exclusion. | All 80,084 answers were right. |
| PL/pgSQL in policies | About 60 bodies, most also as `SECURITY DEFINER`, for four users in both executors | **Showed too much.** A value that nothing read was not computed, so a guard that only raises was skipped. Under a handler that gave all 300 rows where PostgreSQL gives none. Mended before it landed. |
| Tests, lists and scalar subqueries in policies; `char(n)` | 64 policies, and 1,092 comparisons | No wrong row. `ln(count(*))` in a subquery under `CASE` fails where PostgreSQL answers. |
| Slices for `OR` and for null tenants | 216 answers of parents and children, under moves and DDL | Held |
| Groupings that stream in Java | 146 queries of 400,000 rows, 88 of them in Java | None was wrong. One got `53200` from DuckDB. |
| Privileges while capture is silent | Cursors, prepared statements, views, `as_of`, `applied` and a restarted node | All got `55000`, and reads resumed. |
| An unseen `USING` | 13 ways to hide one and 10 ordinary migrations, with capture up and down | Nothing leaked, and nothing ordinary was withheld. |
| Searching a table without a key | 439 transactions with duplicates, odd values and DDL | All 2,884 answers were right. |
| Handing over to the stream | Three hand-overs beside open and prepared transactions, under pauses and kills | Held |
| Refusing small queries | A pool of 100 at 2.2 times one core's rate | Only right answers and `53000`. Refusals began after 8 to 12 s. |
| Shapes in spans, and a node for analyses | 1,202 answers with the thresholds lowered: windows on times, dates, integers and expressions, infinities, NaN, zones, `IN` and policies. The node was paused and killed. | Held. Only part of them came from shapes. |
| An upgrade from `cb22fb08` | | **Every table left the mirror,** since the notes never got a new attribute. Mended. 0.4.0 takes another step, which added it. |
| Large tenants' runs | 350,000 orders and their lines, indexed at `cb22fb08` and then upgraded, under writes and DDL with small caches | All 528 answers were right. Nothing showed how many pages were stored by column. |

- **`WorkerTest`'s repeated pause** is as strict as the single one: with the wait for a worker's start taken out, it fails.
- **The bounds on scans were only read.** No holder of the link waits for one that queues there, a reader's wait checks its cancellation, and a rest lasts 200 ms at most. While sweeps fill the link, other reads ahead go one at a time, and those of a cancelled query still run.
- **Not tried:** a flooding tenant, a closed loop beside refusals, and the past of a view that was excluded later.

## The check before 0.5.0, from `d45a50b4`

A tester (a model) that wrote none of the code made these runs, two or three at a time on 32 shared cores. No commit was lost or doubled, no answer was wrong, no position went back, and no tenant saw another's row.
The earlier changes to the recorders had not been kept, so these were made again:

- **`built-in`** accepts an early `72000` only for a feed whose name a table gave away after the read's bound, and fails any such read that is answered.
- **`postgres`** takes the skip off a position before it compares a read with the log.
- **`tenants`** has PostgreSQL as its source, 200 tenants, and six query nodes that divide tenants and spread queries. Its policies use a setting, a parent and two PL/pgSQL helpers, and a policy and a grant change every 8 to 25 s. The owner reads a materialized view, the past and analyses.
  A second PostgreSQL replays the commits, and answers each read at its position under each rule that can have been in force. Every run ends with capture away for 26 s, under a `query.source_access_timeout` of 15 s.
  A run fails unless owners answered, queries were spread, runs were written, slices were loaded, a node was set aside for analyses, and six planted faults are found.

| commit | checker | seed | faults | commits | answers | load | result |
|---|---|---|---|---|---|---|---|
| `d45a50b4` | `built-in`, four query nodes that divide tenants | 9061701 | 14: kills, pauses, cuts, a wipe, an old disk, a twin, a clock jump | 73,074 | 79,225 | 31 to 199 | Held. 47 reads of feeds rightly got `72000`, and none of 4,000 answered ones should have. |
| `d45a50b4` | `tenants` on 18 | 9064100 | 13: kills, pauses, cuts, a crash of PostgreSQL and capture | 10,084 | 32,613 | 75 to 243 | The checker first crashed, since it replayed under the tenants' role. The same record then held. Owners gave 23,688 answers, and 3,528 queries were spread. |
| `d45a50b4` | `shortcuts` on 15 | 9064101 | Kills of capture and apply | | 2,478 | 37 to 247 | Held, but only 11 answers were maintained, since its tables are now too small for shapes. |
| `d45a50b4` | `postgres` on 18 | 9064102 | 7: wipes, pauses, a kill, a cut | 5,756 | 1,222, and 28 feeds | 156 to 281 | Held. |
| `d45a50b4` | `chaos` | 9065103 | 5: a power loss, a kill, pauses, a forgetful majority | 11,939 | 12,782 | 156 to 281 | **Failed `fresh`.** The other checks passed. |
| `d45a50b4` | `shortcuts` on 18, `query.java_rows = 0` | 9065204 | Kills of capture and apply | | 2,591 | 106 to 281 | Held, with 894 maintained answers. |
| `d45a50b4` | `bench failure`, 10 and 23 tables | 9065205, 9065906 | | | | 76 to 279 | Void. It asked for 23 tables, and with those its queries got `42P01`. The portal needs 32, and now says so. |
| `d45a50b4` | `chaos`, store nodes only | 9065907 | 5 kills and power losses | 13,993 | 6,948 | 76 to 268 | **Failed `fresh`.** The other checks passed. |
| `d45a50b4` | `bench failure --isolate --queries 150`, 1M rows | 9070208 | 16: each role killed, paused, cut off and wiped | 200 a second | 894 checked | 122 to 281 | Passed every gate. Three tenants' queries timed out while a query node was cut off. |
| `d45a50b4` | `tenants` on 15 | 9070909 | 12: old disks, cuts, two query nodes killed at once, a store outage | 10,473 | 28,794 | 185 to 300 | Held. Owners gave 21,647 answers, and 2,237 queries were spread. |
| `0134d4e5` with the fix to recalls | `chaos`, store nodes only | 9071110 | 6 kills and power losses | 12,847 | 6,904 | 245 to 299 | Held. |
| The same | `built-in`, `source.max_pending_rows = 60000` | 9071711 | 11: pauses, cuts, a kill of all sources | 25,699 | 30,485 | 183 to 276 | Held. 4,464 writes got `53000`. All 17 planted faults were found, four of them against the rule for `72000`. |
| The same | `postgres` on 18, two capture nodes | 9071712 | 6, all on capture | 6,091 | 4,398, and 39 feeds | 161 to 276 | Held. |
| The same | `postgres` on 18 | 9072414 | 16: 5 crashes of PostgreSQL, 5 lost slots, 6 failovers | 6,034 | 5,001, and 40 feeds | 218 to 315 | Held. With failovers, reads are compared with the ledger but not with the log. |
| `9264efe1` with that fix | `built-in`, four query nodes that divide tenants | 90737001 | 9: cuts, pauses, an old disk, a clock jump, a kill of all nodes | 43,002 | 26,848 | 112 to 230 | Held. |
| The same | `tenants` on 18 | 90737002 | 15: kills, wipes, cuts, a crash of PostgreSQL | 7,714 | 25,805 | 136 to 230 | Held. Owners gave 18,452 answers, and 3,203 queries were spread. |

- **Both failures of `fresh` followed a restart of all store nodes,** and `status` was unhealthy. In the first, starting Java took 15 to 22 s, the store served after 32 s, and its requests timed out for 30 s more. In the second it served steadily about 30 s after the last node was started. That is the known issue of overloaded machines, and is not mended.
- **A restarted store voter took 87 and 30 s to catch up, mended.** A dump of the second showed 104 threads reading its unapplied entries for lookups without a leader. Each takes Ratis's fair lock once an entry, and the threads that append and apply queued behind them all.
  A member now recalls for one caller at a time. The slowest of the next six catch-ups took 10 s, which is too few to prove the gain. The first has no dump, so its cause is inferred.
- **With capture away,** no tenant's read that began over 18 s later was answered. 2,750 got `55000`, and the owner was served.
- **Seventeen reads got `42501` since a policy changed while they ran,** which is a known issue.

| how far | promises |
|---|---|
| Held | B1 to B3, B5, B6, D1 to D5, D13, D17 to D20, D23, D24, D34, D35, D96, D104, D110, D118 |
| **Broken** | B4, after a restart of the whole store on an overloaded machine |
| In part | B7, D31: pending rows. B8: 120,000 rows. B10: answers. D6 to D9, D115: recovery, not times. D15, D100: which reads get `72000`. D39: no restore. D93 to D95, D120: the recorder's policies. D101: one skip. D112, D113: answers, not waits. D117: the owner's reads. D119: the restriction. D121: not Iceberg or ordinary grants. |
| Not checked | B9, B11, B12, D111, D114, D122 to D125, upgrades, and the other D rows |

### After the last fixes, at `cb7a3a11`

Seven runs were made once, up to four at a time, at a load of up to 137. All held.

| checker | seed | faults | commits | answers | result |
|---|---|---|---|---|---|
| `chaos` | 90809120 | 12 | 14,609 | 18,453 | Held. |
| `built-in`, four query nodes that divide tenants | 90809121 | 9 | 46,726 | 64,955 | Held. |
| `tenants` on 18 | 90809122 | 13 | 8,787 | 45,235 | Held. |
| `tenants` on 15 | 90809123 | 17 | 10,959 | 69,186 | Held. A time limit ended its checker, so the same record was judged afterwards. |
| `postgres` on 18 | 90809124 | 9 | 6,432 | 4,383, and 39 feeds | Held. |
| `shortcuts` on 15, `query.java_rows = 0` | 90809125 | Kills of capture and apply | | 2,629 | Held. Its counts of key lookups were negative, which was not traced. |
| `bench failure` | 90809126 | 16 | 200 a second | 867 checked | Passed every gate. |

The workloads were lighter than the recorders' defaults: `built-in` had 300 commits a second for 150 s instead of 800 for 180 s, and `postgres` a scale of 0.5 instead of 1.
A reviewer found that both of the replaced rules were really wrong, and asked for two stricter checks. Each held on the new record and three earlier ones, and found a planted fault.

- **Unshifted positions never go back,** judged in `postgres` by the ledger's length. No run of `postgres` had a shifted position, so its rule for them is untried. Two of `tenants` had: 9064100 and 90809122, with three skips, across which no unshifted position fell.
- **An early `72000` needs a name given away by the session's next position.** All 35 in the new run had that, and 85 earlier ones. Two had no next read, and were bounded by later reads of other sessions. Only earlier runs paused `applied`.
