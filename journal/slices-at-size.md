# A tenant's rows at billions of rows

## The problem

Slices had met only 20M rows and 1,000 commits a second, all in memory. At full size a node has 12,500 tenants with a billion rows, 16 GB as stored, and a memory cache of 7.6 GB. Each tenant returns every 90 s.

One request to S3 has a median of 27 ms and a p99 of 114, and the slowest of twenty takes about 85. So for a p99 of 100 ms, under about 1% of queries may ask the store at all.
A fast cold load is not enough. The rows must be on the node before the query, and stay valid through every merge.

## Options

Only the last was built. The figures of the others are estimates.

| option | a returning tenant pays for | objection |
|---|---|---|
| Slices in memory alone, loaded again when evicted | A round of requests | They take 40 GB or more. A third of all pages would be cold. |
| Cache the runs' pages, and read what is new at each visit | A page of each run, its deletes, and the overlay | Whatever is new or merged lies in the store, so it must be fetched ahead. Small tenants share pages, so each of eight nodes would fetch and keep nearly all of them. |
| **Slices whose chunks move to disk, kept up by the overlay** | The columns and chunks that it reads | Upkeep for tenants that are away, 5 bytes of memory for each parent, and a restart loses them. |

A chunk on disk is a Parquet page, so a run's page that is all one tenant's is taken as it is. That spares decoding all but its join column and its row numbers.

Room is shared by one rule: a slice may take a fraction of what all others leave. The largest tenants are then the first to be streamed, and nothing has to be ranked.

## Links

A child's load searched links for each parent. With 830M links and 54,000 parents that is a page for each, about 2 s.
A run now records when it was labelled, and a slice knows in one byte about when each row was written. Only parents that are newer than the run need links.
That holds for a parent's integer key alone. Any other column may have several parents, and any other code may collide.

## One of eight nodes, in one process

`SliceBenchmark 80000000 130 6000` with `-Dnodes=8 -Dtenants=100000 -Dcommits=25000 -Dqueries=1250` has one node's share of a tenth, about 100M lines of six columns. It is one run of 90 s, on a shared machine at a load of 60 to 125.

| | |
|---|---|
| Loading all 12,500 tenants, in their order | 8 s, 1,730 requests, 1.1 GB |
| What they then take | 312 MB of memory, 612 MB of disk |
| Indexing the peak's batches | 0.02 to 0.04 cores |
| Advancing the slices that no query reads | 0.04 to 0.24 cores, and 20 to 170 MB of garbage a second |
| Fetching batches, files and runs | 0.05 to 0.08 cores |
| A page's first read of orders; of lines | 140 to 160 µs; 320 to 450 µs |
| Slices loaded again | none |

The overlay holds one entry for each order and not for each line, so 30 s are under a million entries. Nearly all waits were for a batch that had not been fetched yet.
The rest were for the directories of new runs, which are now fetched before their version is adopted.

## What runs at size showed

| run | finding | change |
|---|---|---|
| 60M rows | With no limit on a covering index, a quarter of the node's garbage came from streamed runs. By the code, analysts' joins of recent shipments then read nearly every page of the line items. | A join across tenants keeps the limit of an eighth, and reads recent files directly. |
| 60M rows | Shipments and invoices were each indexed and sliced a second time, as the other's child. | A table that is joined by its key is read by its own tenant column, while that is proved to have all the keys. Five large indexes became three. |
| A tenth | Tenants' scans of 80M rows starved the first build. Those that waited all started together, and a partly covered table did not count. | Each waits for a turn of its own while it is planned, and a crowd is refused. |
| A tenth | Loading ahead against 124 unmerged runs took 2,500 requests a second on each node. | An index with over 24 runs is not loaded ahead. |
| A tenth | 12% of a node's time sorted large tenants' tracking codes, for three nearly empty child tables. | Such a child's values are hashed once, and only parents that may have children are listed. |
| A tenth | 19% of the garbage came from copying large tenants' pages into the heap. By the limits, those were tenants a little too large for the disk. | The estimate that admits a copy is four times as high. |

With slices turned off for the line items of the 100 largest tenants of 100M rows, and for all tables of the ten largest, their queries had a p90 of 0.72 s at a load of over 100. With slices it was 0.52 s, first loads included.

## Open

- Nothing has run with tenants of the full size. By arithmetic, 14 GB of a 21 GB disk cache then hold 2.5 GB of links and directories, and the tenants from about rank 500 on. The others are streamed, and no node keeps second copies.
- At a tenth, advancing idle slices made 41% of a node's garbage. Decoding new segments and writing chunks to disk had a fifth of that each.
- A page of a run is fetched whole, so a streamed tenant pays for all columns. By-column parts for the largest would need about a third of the bytes.
- A streamed child needs its parents' keys in memory. Beyond one for each 512 bytes of the memory cache, the child is scanned.
- With random keys, a new parent's children may cost a request.

## An independent try

A tester (a model) generated ten histories of a parent, a child, a grandchild and a one-to-one table: 1,000 rounds in all, with up to 1.2 million rows, 24 MB of memory cache and a version each second. Seven were on PostgreSQL 18, and three short ones on 15.

Parents moved and came back, were deleted and made again, swapped keys, or came after their children. Children changed parents, and the one-to-one table's tenant was wrong or null.
Columns were added with defaults, dropped, retyped and swapped by name, tenant and join columns too. Tables were truncated and replaced, and partitions detached and attached.

Of about 29,000 inner, outer and anti joins and totals in `live`, `applied`, old transactions and `tidewater.as_of`, no answer differed from the source's. Some at an old position got `55000`, because a table was being copied there.
`EXPLAIN` showed slices from runs, slices without runs, and large tenants streamed from their runs. The nodes loaded 53,000 slices, had about 10 MB of them on disk each, and loaded 660 tenants ahead.

No metric shows that a child was found by its label alone, so that is inferred from the code. Builds on several apply nodes were not tried.

In one more history, both nodes' `cache` folders were deleted while slices lay there. All 1,100 answers were right, but the nodes did not create the folders again.
