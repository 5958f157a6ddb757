# Maintaining recurring queries

A panel cost 11.6 ms of CPU because each run started from scratch, and [the result cache](result-cache.md) hit 6 times in 1,107: parameters and time bounds
are drawn anew, and the position moves four times a second. [The manual](../docs/reference/maintained-queries.md) says what was built. This page says why it has that form.

## Where changes come from

| option | outcome |
|---|---|
| The difference between two snapshots' files and masks | Reasoned only. It is free while a shape keeps up, but compaction merges the batch that a late shape stands at with later ones. A shape is always late after its build. |
| Old values in the change log | Reasoned only. It changes the format, and PostgreSQL would need `REPLICA IDENTITY FULL` again. |
| Every shape keeps its rows by key | Taken for first rows alone, which are few. For totals over all history it is a copy of the table. |
| **The change feed for new rows and changed keys, and a scan of the earlier snapshot for old rows** | Taken. It uses ordinary scans, and works between any two positions, for `applied` too. The window prunes the old rows' scan, so old files stay cold. |

For joins, the textbook sum of one term for each table's changes has no room for left joins, and reads the old row of every changed partner, however far outside the window.
Instead each affected row of the first table is taken away with its old partners and added with its new ones. Taking too many rows does no harm, so a loose filter is enough.
The price is that joins must follow primary keys. A change to a dimension's row searches the whole window for the rows that point to it.

## The state

A state never changes, and shares most of itself with the next, so readers take no lock and each position simply has its own. A node learns of a batch before it is served,
and that is when the shape takes it. Such a batch is unconfirmed, so a state is tied to its timeline, and only a confirmed read at the same position uses it.

Each key has buckets by time, with their rows and their totals. Removing a row appends a negative one, so that the rows' array can be shared; a bucket is netted once a quarter of it is removals.
Buckets hold about √(rows × groups) rows, which makes the edge cost as much as the whole buckets. Scanning the edge from the files was rejected by reasoning: planning and masking a scan alone take the whole budget of 0.2 ms.

The simpler rival, totals for each file corrected by masks, was [built and measured later](shapes-at-the-peak.md#the-rival).

## Errors

A row for which an expression fails is counted in a group of its own, and a run that meets that group is scanned. So the error is the plain path's, and comes only for the parameters that select the row.

## Measured

One query node on a shared machine of 32 cores, whose load was 50 to 300, at 3,000 commits and 400 panels a second, with H4 at 20 a second over 3M rows at the start. Every checked answer was right in every run.
No two runs had the same load, so they do not show the gain, and the target of 14,000 panels a second at the peak was not tried.

| run | the node's cores | panels' p50 and p99 |
|---|---|---|
| Shapes, with the head check | 1.43 | 5.0 and 38 ms |
| Shapes, with agreement and key lookups | 0.87 | 1.7 and 42 ms |
| The same, at a load of about 200 | 2.21 | 1.6 and 16 s: it was still working off its start |
| No shapes, twice, at loads of 150 and 300 | 1.93 and 1.27, which was all that it got | 21 and 35 s; 27 and 43 s |

| shape | heap | CPU to build it and keep it for 70 s |
|---|---|---|
| Panel 2 | 16 MB | 1.9 s |
| Panel 3 | 5 MB | 1.8 s |
| Panel 4 | 3 MB | 1.4 s |
| Panel 5 | 41 MB | 6.1 s |
| H4 | 0.08 MB | 1.9 s |

At a tenth of full size on separate machines (fff5c776: the peak beside H1 to H5, four query nodes of 8 cores, a saturated store), shapes answered 96% of panel 3's runs, 80% of panels 2 and 4, and 65% of panel 5's.
Panel 2 took 546 MB. **H4 failed:** its shape was built after 319 s of work and answered no run, and 1,776 of 1,800 timed out. H3's shape took 456 s and 345 MB, and answered none either, where an index serves it.
The likely cause is that their upkeep reads old rows from cold files, and so never caught up. That was not profiled.

## What went wrong

- A shape that lagged skipped to the present, so the reads that had waited for it scanned, and slowed it further. It now stops at their positions, and they wait as long as a scan would take. This was not measured.
- At 6,000 commits and 1,000 panels a second, a cold node never recovered within the run. Every connection had queued for the engine before any shape was ready, and stayed there. Runs now queue in front of the engine, where they can still get the shape. That run was not repeated.
- Only runs that ended well counted toward a build, so a query that always timed out would never have got one.
- Sessions that translated a statement at the same instant each kept their own plan, and one shape was built twice.
- Half of panel 5's upkeep was cache misses in maps of boxed keys. Keys are now compared in their columns, and short group values lie in the hash table itself. Under that load the gain was lost in the noise: 7.3 s before, and 6.1 s after.
- The differential test expected PostgreSQL's outcome for a failing aggregate under `LIMIT`. That depends on its plan, which may stop before the failing group. Such aggregates are now drawn without a limit.

[What came next](shapes-at-the-peak.md) took up H4, H3 and the cost of upkeep.
