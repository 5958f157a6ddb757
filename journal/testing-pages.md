# Testing the scan of pages from outside

Pages, the tail, strays and streamed groupings replaced the whole read path of tenants at once. This is a check by a tester who wrote none of them, on running clusters against PostgreSQL 18.
It found no wrong answer and no leak, and two bugs in apply.

## Method

A seeded writer changes parents, children, grandchildren, children with composite keys, and siblings, under policies for 60 uneven tenants. Parents move, go, come back, arrive late, change their keys and lose their tenant.
After each commit it exports a snapshot. Five readers ask six queries in a `REPEATABLE READ` transaction of `live` or `applied`, some with `as_of` or in DuckDB, and each answer is compared with PostgreSQL's at that snapshot.
One text column is a number only in some tenants' rows, and queries cast it. From run 106 on, the 2,471 errors that quoted such a value were checked to quote the tenant's own.

Answers from before a later DDL on their tables, and those on which PostgreSQL fails, are not compared. The result cache was off. Of the owner's sampled `EXPLAIN`s in runs 103 to 107, 65% to 85% named a covering index; some of its queries have no tenant.
The machine was shared, with a load of 120 to 280, so the rates were a few commits a second.

| seed | parents in each table | what | commits | equal answers | found |
|---|---|---|---|---|---|
| 101 | 12,000 | `bigint`, UUID and long text keys; two query nodes; `kill -9` of apply twice, and of a query node | 527 | 4,170 | |
| 102 | 40,000 | `bytea`, time and `char` keys, extreme tenants, 15 more columns of many types, random groupings and top-Ns; two owners; paused apply | 584 | 1,232 | |
| 103 | 6,000 | 26 truncations and changes of columns; paused apply | 844 | 20,160 | |
| 104 | 25,000 | As 102, with a disk cache of 16 MB; kept pages' files flipped, zeroed, cut or deleted 91 times | 758 | 8,607 | |
| 105 | 90,000 | UUID keys; transactions that move most parents; `kill -9` of apply | 647 | 3,983 | The race |
| 106 | 3,000 | A disk cache of 1 MB, rounds of 0.5 s, purges within 3 minutes, 17 DDL | 625 | 11,888 | |
| 107 | 3,000 | 20 truncations and changes of the tenant, join and key columns | 695 | 18,825 | The stall |

No answer differed. The first start of 106 was refused, rightly, for a `changes.retention` longer than `tables.purge_within`.

The independent recorder of a portal ran twice on seed 77301, with three query nodes under kills, pauses and wiped disks. All 7,271 and 20,001 compared answers were right.
Both runs fail its check that slices were used, which are gone. In the first, at a load of 270, one `as_of` read on an untouched node reached its time-out of 15 s while another node stopped. Others took up to 7 s then.
The second run had no such violation, and the cause is not known.

## The bugs

**Apply stalled for good** once a parent was updated whose file is older than the column that names its tenant, or its own parent: `ADD COLUMN`, a policy, and then an `UPDATE`.
`ColumnCache` narrows a file's index to that column, which left no chunk, and the search among no chunks threw. `ColumnCacheTest` fails without the fix.
The answers stayed right, so only the log showed it: the script does not check that `applied` moves. Its DDL goes by the clock, so a seed does not repeat it.

**A run's job could fail, and be done again,** when a delete came while two threads opened one file. The thread with the newer deletes asked for fewer parents than the kept reader showed children in the second pass.
Now all use the kept reader. `IndexSourceTest` fails without that. The cause was found by reading, from one stack trace.

## Not tested

Lost or damaged objects of an index in the store, a first build by several apply nodes, runs of format 4, tables over 200,000 rows, and high rates.

# Spreading, pieces, lists and vector loops

A second check from outside, on three query nodes with `query.spread_rows=0`, against PostgreSQL 18 at an exported snapshot. It found no leak or crash, and no wrong answer at a known position.

Orders, their lines and customers had NULLs, extreme integers, 38-digit numerics, NaN, infinities, minus zero and two collations. A writer inserted, updated, deleted, changed keys and tenants, and added and dropped columns.
Four readers drew groupings, joins and lists, in `live` and `applied`, as the owner and three users under different policies. One node was paused repeatedly, and in runs 2 and 3 another was killed.
The metrics show that most queries were spread, that about 150 lists stopped early, and that small caches stayed full. A node's list of compiled code had all the vector loops.
Everything shared three cores of a machine with a load of 90 to 180, so these are few answers, at under one commit a second.

| seed | key | lines | `query.memory_cache` | equal answers | of them, with a node paused or killed | same SQLSTATE |
|---|---|---|---|---|---|---|
| 1 | UUID | 240,000 | 2 MB | 67 | 10 | 1 |
| 2 | text | 120,000 | 8 MB | 1,083 | 419 | 49 |
| 3 | `bigint` | 300,000 | 256 MB | 1,013 | 461 | 42 |

Thirty-nine forms of query aimed at the rules of division, over ten kinds of key, gave 783 equal answers, 642 of them with a spread plan. Prefixes of 46 bytes or more, or that end in the last code point, and lists over them gave 510.

A fourth run, with ICU keys, ran two scripts at once that each wrote to the table that the other compared, so neither knew its position: 377 answers were equal and 8 differed.
With the same seeds and one writer at a time, all 87 were equal, 23 of them through the narrow index. That repeat was shorter.

A longer one, before 0.6.0, had a new script, since the first was not kept. One writer changed three pairs of tables, each with 40,000 orders, keyed by German, Swedish and numeric ICU collations. Keys mixed cases, accents, punctuation, digits and prefixes of 47 bytes.
Four readers, one in `applied` and one under a policy, drew ranges, prefixes, lists, joins and groupings for 200 s, on seed 4. Beside 318 commits, all 3,171 answers equalled PostgreSQL's at the same snapshot, and none failed.
2,110 had a spread plan and 315 named an index, only 14 of them a narrow one.

A query that overflows can take seconds to fail on busy cores, and once took 34 s: one stack showed it waiting for DuckDB. With a cache of 2 MB, ordinary queries took up to 30 s, on nodes that had just started.

Not tested: stints, tables of millions of rows, a rewrite of a table, and answers from shapes. Sums of floats had only exact terms, and groupings were compared with minus zero as zero.
