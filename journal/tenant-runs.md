# Tenant runs: what apply stores

A tenant's rows lie all over a table, so its query cost grew with the other tenants: 13 to 21 ms of CPU at 2M rows, and 63 to 72 at 20M. Indexes did not help. They began at a million rows and 1,024 values,
left the newest 400,000 rows out, had pages of 8,192 entries for every tenant, and could not place a table without a tenant column.

Tenant runs are those indexes with an order column, small pages, and labels. There is no second mechanism, and what format 3 stored is a run with neither order nor labels.

## Proving that a parent's children are all found

These were compared on paper. Only the last was built.

| design | a reader's proof | why not |
|---|---|---|
| Each run lists its parents under their tenants, childless ones too. An index on the join column finds the rest. | One pass over two sorted lists | With a join column in no order, every parent is a childless parent of every run. A round's 3,000 events would list 800,000 shipments. The index for the rest is needed anyway. |
| A run names the position at which all parents were consulted. A parent that was written by then has all its children under its tenant. | One comparison | Every run must read the whole parent table, and newer parents need links anyway. Its records were committed in "Let an index order a tenant's rows, and place a child table's". |
| **Links:** each run has every pair of join value and label that it holds, sorted by value. | One search for each parent and run | Chosen. |

Links cost what the run holds, and not what the parent does. They say nothing about the parent table, so no race with it can make them wrong, and a label may be anything.
A query node keeps a tenant's slice current once it has loaded it, so it searches links only for a cold tenant and for each new parent. That left the second design nothing to gain.
Integer keys are their own codes, so a new parent misses old runs by their bounds alone.

The price: with random keys and links that are in no cache, a cold tenant costs a page of links for each parent, in one more round of requests.

Labels and links are 64-bit codes, whatever the types. A collision only makes a reader look at more rows, and one code path serves numbers, UUIDs and text.

## Merging

A merge of a child's runs reads the target files again. That labels anew, and drops deleted rows and dropped columns, with no code of its own. It costs twice a streaming merge once it exceeds one load.
Other indexes stream their runs when those exceed a load.

Before, four runs of a size merged, which left up to three for each factor of four. Now a run must be larger than all smaller ones together, and new files take small runs along.

| `TenantRunsBenchmark 4 18 …`, single runs on a shared machine | wall | CPU for a line |
|---|---|---|
| First build of 18M lines, the last merge on one thread (load about 80) | 20.1 s | 2.0 µs |
| With its pages encoded side by side (load about 30) | 14.2 s | 1.9 µs |
| 24 rounds of 220,000 lines: 3.3 writes of each, 4 runs at the end, 7 objects a round | 1.7 s a round | 4.6 µs |

The loads differ, so the gain in wall time is uncertain. Runs take 16 bytes an entry, beside 13.7 in the table.
In a profile, Zstandard had 25%, the dictionaries of strings 21%, encoding 12%, decoding 9%, and sorting and labels under 10%. A first build encodes each row twice, so one pass would be about 1 µs.
Copying a large tenant's pages through a merge unopened is the next gain, and was not tried.

At 25,000 commits a second, shipments change 25,000 rows a second, so an index on them costs about 0.1 core. Line items change 550,000, and runs for them would cost 2.4 cores and 30 MB/s, in about 4 objects a second.
Lowering the least number of values from 1,024 to 32, which 1,000 skewed tenants needed, would have let their 50 categories ask for just that. So the number rises with the table's rows, and an index that its table outgrows is dropped.

With one value for each 250,000 rows, `bench --rate 4000 --start-rows 10M` still indexed the categories, beside customers and depots. It passed every gate, with apply at 0.66 cores and 10.5 objects a second.
The rule is now one for each 100,000. That also keeps 500 depots from an index at the size where it would displace their maintained query. The price is that 100 tenants without a policy get none beyond 10M rows.

On the portal at 5M rows, with 1,000 commits a second and 1 GB for apply, tables had one to four runs. At first, six tables had no runs for two rounds of new files while line items were first built. Such builds now have their own thread.

## Policies

Apply cannot use the SQL analyzer, and a query node analyzes a policy only for a user who reads. But a wrong guess costs only storage. So `PolicyTerms` reads the equalities from the text that PostgreSQL prints, with the lexer alone.
What it misses, queries ask for a few seconds later.

## At 2 TB

Building and merging have since been [spread over all apply nodes](spread-builds.md), which changed how runs are merged.

## An independent try

A tester (a model) [checked runs under faults](promise-checks.md#the-check-of-tenant-runs-and-slices-from-b68a6623), and found no wrong answer. An excluded column left them in time.
Text that grew wide after the runs were chosen took nearly all of a table out of them, and no narrower index had replaced them when the run ended.
Readers skip files by `Lineage.firstPosition`. By a reading of the code, apply sets that only from a segment's least position, or the least of a rewrite's inputs.
