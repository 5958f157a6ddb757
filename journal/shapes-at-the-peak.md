# Shapes at the peak, and over all history

**Problem.** At 25,000 commits/s panel 5's shape cost more than it saved, and [at a tenth of the full size](full-size.md) H4's never answered a run. [The manual](../docs/reference/maintained-queries.md) says what there is now.

## Upkeep by column

Every value of every changed row was boxed and looked up in maps. Now a block's rows are **numbered** by their stored values, a dictionary's entries once each, and an expression is computed once for each combination of its inputs.
That serves any expression, where vector kernels would have been a second implementation of each function. A time that is only read through a bucket is numbered by its second.

| step | first | now | why |
|---|---|---|---|
| A key's last change in a batch | A hash table | A merge | Hashing was 28% of panel 5's upkeep, and blocks are sorted already. |
| Old rows | Ordinary scans | `scan/run/TableRows` | Scans taught the warmer to keep every mask current, and read cold files one after another. |
| The lines of changed shipments | Every row of a segment tested | One row for each run of equal keys | It was 19% of panel 5's upkeep. |
| A late change to a bucket | Its totals summed anew | Appended to them | Reasoned: summing costs as much as there are groups. |

Lazy work for keys that nobody asks for was not built: all of panel 5's keys are asked for, and panel 2's work for each key was 3% of the node.

## The rival

`a2f24226` keeps totals for each file, corrects them by the rows that its masks newly hide, and adds up all files for each run. It served panels 2 and 5.
One run each, on one machine at a load of 65, whose source took 9,200 to 10,900 of 12,000 commits/s. The figures are cores, from 30 s of profile.

| | upkeep of panel 5 | upkeep of panel 2 | computing the answers of all shapes | panel 5's runs that scanned |
|---|---|---|---|---|
| The feed (`c59332f6`), at 9,200 commits/s | 0.18 | 0.10 | 0.012 | 25 |
| Totals for each file, at 10,900 | 0.22 | 0.08 | 0.059 | 309 |

Upkeep is alike, since the rival needs no old rows but sums every file that compaction writes. Its answers cost five times as much, and it knows no joins, so it could not serve panel 3 or H4. The feed stayed.

## Old rows of all history

| option | outcome |
|---|---|
| Old values in the change log | Reasoned only. PostgreSQL would need `REPLICA IDENTITY FULL`. |
| A ledger of each row's contribution, on the node's disk | Reasoned only. It is 5 to 10 GB at full size, which a new node would have to download, and it needs compaction of its own. |
| **The table's own columns, kept in the disk cache** | Taken. They are 4.7 GB at full size, need no upkeep, and a node answers before it has them all. |

A miss fetches 32 row groups of a column, which costs little more than one. Keys are sought in the densest groups first, and no further once found. Of a large table only recent files and sparse groups stay decoded.

A build takes the table in key order, and between rounds follows the changes to what it has taken, so no snapshot is held for long. A checkpoint holds the totals and the splits of the tables at its position,
because catching up needs old rows from there. So it lasts only as long as those files. An unfinished build's checkpoint is also its claim, so no lease is needed.

## Measured

`bench --history-queries h4` from `kestrel:800M:7`, whose windows are full from the start, at 25,000 commits/s. One source and two query nodes had 8 cores each, on separate virtual machines whose tunnels use their cores. One query node was 1.4 times slower at hashing than the other.
Each row is one run, and all 720 answers that each run checked were right.

| commit | analysts | dashboards' p50, p99 | H4's p50, p99 | query cores | upkeep on a node, in cores: panels 2, 3, 4, 5, H4 |
|---|---|---|---|---|---|
| `71d2f89f`, still with G1 | 200 | 5.5, 54 ms | 5.3, 55 ms | 3.35 | 0.17, 0.06, 0.05, 0.30, 0.20 |
| Before `e257f738`, with old files' columns forced to stay undecoded, as at full size, and with a profiler | 4,000 | **13 s, 97 s** | 28 ms, **10.6 s** | 10.1 | 0.19, 0.06, 0.05, 0.30, 0.73 on the faster node |
| `33c6218d`, with every shape dropped once | 4,000 | 5.1 ms, 5.8 s | 4.9 ms, 3.5 s | 4.77 | 0.11, 0.04, 0.03, 0.19, 0.13 on the faster node, and about a sixth more on the other |

In the first, no run of a panel or of H4 was scanned once the shapes were built. One node built H4's in about 25 s, and the other started from its checkpoint.
In the second, the slower node fell behind on panel 5 and never recovered: late runs hold the window open, and long steps then spent an eighth of their time splitting buckets.

Such a bucket is now split by a sample, and a shape behind a crowd takes longer steps.

In the third, a `CREATE TABLE` ended every shape under load. No panel failed, the longest waited 8.4 s, and the median was back at 5 ms after 10 s. H4 started from its checkpoint after 2.3 s.
Outside those seconds, every second one was read from the timeline: its p50 was 4 to 9 ms, and its p99 9 to 72. That load is 2,000 panels a second on each node, and not 14,000.

The panels' upkeep alone is about 0.4 cores on each node there, and no run came near the target of 1.5 for two whole nodes.

## What went wrong

- Only a run that ended well marked its statement as recurring, so one that always timed out never got a shape.
- Panel 5's shape was built while its window was empty, was credited with a millisecond for each run, and was dropped. A shape is now judged again by the rows in its window.
- The first two runs at full size had no answer for H4. Its build waited for the store, the disk cache was cold when traffic began, and one thread could not decode a row group for each old key. We had estimated 0.3 ms for a key, and measured about 1.
- The third had none either. A cold row group was fetched with its neighbours, and at the same time once more by itself, past the cache and one group after another. The test missed it because its requests ended at once.
- Learning `min` and `max` of floats let them into spread scans, which compare stored longs. That was wrong for negative values, from `c59332f6` to `20bc4ce5`. Reading found it, and no test.
- A truncation in the batch ahead made a shape start again at the served position, over and over, until that batch was served.

## Not done

DDL on any table still ends every shape, and those with a window are scanned anew. The processor time of the threads that look up old rows is not charged to their shape.
That queries which never recur are at most 5% slower was not measured: their first run only sets a flag.

## Fewer shapes, once scans were spread

The sections above describe more than is left. With [spreading](spreading.md), a scan of an analyst's window takes tens to hundreds of milliseconds, and a shape for a statement that runs every few seconds cost more in upkeep than it saved.

- A statement gets a shape only if it runs at least once in 2 s on a node. One that names a tenant must also be a twentieth of the node's queries.
- A query waits for a shape no longer than its mean scan takes, unless that scan would take all cores or more than 64 wait. Before, a shape could take a query of 3 ms to 104.
- The executor computes a shape's expressions and keys. The shapes' own evaluator, spans, edges and roll-ups are gone, with shapes for `count(DISTINCT)`. A row that fails ends the shape.

That removed about 1,000 of 6,570 lines, far fewer than was hoped. Cells are still plain longs and not `Totals`, and each shape still finds replaced rows by itself: with few shapes left we expected little from sharing that, and did not measure it.
The five panels and H4 were not timed again with this change.
