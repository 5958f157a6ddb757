# The past of tables

## The problem

`tidewater.as_of` reached 15 minutes, since it stood on versions that cleanup had not yet deleted. A month-end report could not be repeated, and a dropped partition left the lake too.
Wanted: 400 days, every committed version, no cost to the present, a past read at most twice a present one, and storage of about the changed rows.

## Where a dead row waits

Only the last option was built. The others were weighed from the code, and their figures are arithmetic.

| option | why not |
|---|---|
| Keep a version a day, and replay the feed from there | A kept version pins every file that compaction or a purge then rewrites, up to the whole table. `$history` would be a window over the feed. |
| A second table, kept from the feed | Twice the storage. |
| [Endings beside the deletes](format-5.md), and compaction moves the dead rows | A dead row may wait ten days for its file's purge. Until then every reader needs columns that lie in no Parquet file, so Iceberg would need those files rewritten in memory. Endings go by row number, so each compaction must carry over those that came while it ran. Erasure would have two places to search. |
| Apply's round copies the old rows | The simplest state, but a round would wait for a whole row group for each scattered update, and for a whole table after a truncation. That delays the tables without history too. |
| **The round leaves a debt, which a duty of its own pays** | |

A **debt** is the rows that some rounds deleted, by file, with those rounds' rewrites and truncations. It follows from what a round logs anyway, so `HistoryFold` derives it and `Applier` did not change.
It keeps its files from cleanup, so compaction has no race with it. All that compaction does differently is to keep `_position` and `_commit_time`.

A version's end is found by key and not by row number: it is the next change of that key, or the next truncation. So one class, `Endings`, serves apply, SQL and Iceberg, and pending batches are just one more debt.
It also gives the versions that lived for less than a round.

Only the first debt is frozen. Later rounds join the second, file by file, so a payment that trails reads each row group once for many rounds, and the state grows only by masks.
The price is what the design review warned of: a scattered update costs a read of its whole row group, one request for each column. By arithmetic one committer pays about 450 such groups a second at S3's delays.
The benchmark's 740 a second over 20 billion rows would outrun it. Reads stay right meanwhile, but Iceberg's are refused. That was not measured.

## Reading

A table's versions are one list of files for the ordinary scans: the target files with the owed rows shown again, the history files and the pending segments. A file that lacks `_to_position` reads it as null, so a position is a filter,
and joins and top-N narrow as they do in the present. Only a read that needs an end which is not stored yet goes through `SpannedScan`.

A time must become a position, which every result reports. Marks in the state would be too many or too coarse, so `TimeSearch` reads the row groups whose times lie on both sides.

The past has the names and columns of then, but today's types, views and rights. Today's columns alone would have been simpler, but a query would change its meaning as its position passed `tables.retention`.
A dropped column fails, since keeping it would undo `tables.purge_within`, and the log cannot tell a drop from an exclusion.

## Figures

Two equal tables of 3M rows in one cluster on three shared cores, one with history. Then 300,000 updates and deletes in 3,000 commits, in runs of five keys, skewed to recent ones. `tables.retention` was 20 s, which stands for the month.
Each query ran 60 times in each of four ways in turn, with new constants, and the figures are medians of the last 30 in ms. Other work loaded the machine.

| query | without history | with it, now | by position | by a new time each run |
|---|---|---|---|---|
| Sums of all rows by status | 10.0 | 9.7 | 10.4 | 10.9 |
| The same through `$history` | 8.7 | 8.3 | 8.8 | 8.7 |
| One month's sums | 1.9 | 1.8 | 1.9 | 3.6 |
| A join to 20,000 rows, before an index slowed the present's to 45 | 17.3 | 17.3 | 17.3 | 21.6 |
| Top ten | 6.7 | 6.2 | 6.9 | 8.4 |
| One key | 1.3 | 0.6 | 0.8 | 2.7 |
| One tenant, which the present finds by an index | 0.5 | 0.5 | 1.8 | 3.5 |

Those are the middle of three runs, but for the join, which has one. A time that was asked for before costs what a position does.
The read through `$history` took 85 ms while every current row went through `SpannedScan`, and `SettledReads` alone ended that. A query that shows the span's columns still pays about 50 ns a row.

| storage | bytes |
|---|---|
| The table without history | 51.0 MB, and 16.1 a row before the changes |
| With it | 51.5 MB |
| History files | 5.86 MB for 297,596 versions: 19.7 each |

Those commits had 500 rows each. With one commit for each row, positions and times would compress less. That was not measured.

A tenant's query misses the aim, and by more as the table grows. Indexes would have to hold `_position`, history files would need indexes of their own, and a child could no longer be found through its parent's present row.

## What went wrong

- A table that was made unlogged leaves the mirror, and the first version dropped its history as for `DROP TABLE`. The test against PostgreSQL found it. It now waits for the table to return.
- For the same reason a table stays when it leaves `history.tables`. Otherwise a standby with an old file could delete a year at its takeover.
- Every read of the far past first searched the version log in vain. One search now gives a bound before which nothing is retained.
- Today's definitions misread old rows in three ways. A policy on a column that was added with a default gave all older versions to the default's tenant. A renamed label matched nothing.
  A partition showed what lay within its present bounds. All three are now refused. Showing null in the added column was rejected, since a policy may let nulls through. Iceberg still shows the old labels, as the feed does.

## A tenant column before its backfill

`ADD tenant DEFAULT 1`, a backfill, then a policy. At a position in between, tenant 1 got every row: from a history, within `tables.retention`, and from a paused `applied`.
A column without a default leaked too, if the policy lets nulls through, and so did a view that lends rows. `TableHistoryIT` and `MigratedRulesIT` showed the leak before the fix.

| option | why not |
|---|---|
| Refuse while any row still shows the default | The old rows often do belong to that tenant, and nulls or a placeholder that an `UPDATE` wrote would pass. |
| Apply no policy before it was made | A stricter rule must reach earlier positions, and each edit of a policy would close 400 days. |
| **Apply none before the first policy that tested an added column** | |

Capture keeps that position in the table's outline. From then on PostgreSQL itself went by the column, so a backfill that ends after the policy shows nothing that the source did not.
A column counts as added if capture saw the table without it, or PostgreSQL still has its initial default.

It costs a history's readers all that lies before such a policy. With several sources a history does not know each source's own position, so they lose it all.
Not covered: a column that was there from the start with placeholders, and the mirror's own views, which record no position. Their conditions meet the rows of then.

## Left

A foundation of the logs deletes the histories with everything else. A lost history file fails its reads until it is put back, expires or the history is dropped, and `status` tells of it only once a merge or an erasure meets it.
