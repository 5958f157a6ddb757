# Indexes

## The problem

Files are sorted by key, and their bounds say nothing about a tracking code or a customer. A search by either read that column of every file: up to 4 s at 300M rows, growing with the table.
The targets at 20 billion rows are a p99 of 500 ms for a tracking code, and of 1 s for a customer's 750 shipments.

## The options

| option | a tracking code | a customer | |
|---|---|---|---|
| A bloom filter for each file | 1.6 GB for the 320 files of 800M rows, and 34 GB for 5,000, if one lookup in ten may read a wrong file. Each node must hold them, or make a request for each file. A hit still leaves a file's column to scan. | Useless: a customer is in 89% of the files. | Sizes and the share were measured, with Guava's filters and files of 2.5M rows. Not built. |
| Pointers: value, file and row | After the index, a file's own index and then a row group: two more waits. | About one row group for each row. | Built and tested. Its cost was only reasoned. |
| A covering copy, sorted by the column | One page of each run. 22 bytes a row with three more columns. | The same, at 9 bytes a row with two. | **Kept**, with pointers where a query needs a column that it lacks, or the copy is over budget. |

One structure serves as both of the last two. Its matching entries become a small Parquet file in memory, which the scan filters and masks like any other, so joins, top-N and pending changes needed no new code.
Entries hold the key as well as the row. Without it, masking by pending changes would have to fetch the keys of each row's group.

## Measurements

`IndexBenchmark` in query's tests runs a real apply node and follower in one JVM that sees 8 cores, over a store in memory with S3's delays but no cost per byte. It has 78M shipments, a tenth of Kestrel's.
Times are of the scan alone, 200 lookups each, on a machine that was overloaded by other work. Both indexes were whole after 75 s with the first builder, and after 50 s with today's, in the table's last row. A run with the machine's load at ten times its cores had reached 60% at 105 s.

| runs of each index | tracking code: p50, p99 | requests, KB | customer: p50, p99 | requests, KB |
|---|---|---|---|---|
| 17 and 19, cold, the customers' merging meanwhile | 102, 252 ms | 14.8, 2,622 | 55, 142 ms | 3.4, 491 |
| 5 | 79, 219 ms | 6.0, 1,114 | 55, 143 ms | 3.5, 513 |
| 5 | 103, 562 ms | 5.6, 1,094 | 74, 287 ms | 3.9, 555 |
| 7 | 79, 186 ms | 7.1, 1,436 | 59, 238 ms | 4.1, 580 |
| 32 and 17, cold | 111, 683 ms | 32.2, 5,509 | 73, 201 ms | 8.7, 827 |

On a cluster with one node of each role, S3's latency and a lived-in history of 150M rows, both indexes were chosen in the first seconds of training. At 2,000 commits/s with caches of 256 MB, H2 and H3 each had a p99 of 157 ms.
At 5,000 with caches of 1 GB they had 345 and 162 ms, but the machine was so loaded that the source missed its commit gate, and a maintained query answered most of H3. [The full size](full-size.md) came later, and changed the sort and the merges.

Sorting takes about half of a build's time in Java, most of that in comparing strings.

## What went wrong

**Compaction uncovered files.** In the table's middle rows, compaction was rewriting one file after another, and each was scanned until the builder came by. That is the likely cause of the 562 ms.
Large compactions now index their output first, and publish both in one entry. A file has no id until then, so an entry names its file by its place in the run. The gain was not measured.

**The first builder waited for the store.** At a tenth of full size on separate machines it used 1.6 cores and had covered 63% of the shipments after four minutes, while the searches that scanned the rest saturated the store.
It read every column, 4 MB at a time. It now fetches only the held columns, all at once, and runs more tasks. Standbys still do not build.

**Merging is still slow.** One merge is one thread's work: 24 runs took about a minute, and until then a search by tracking code missed its target. Splitting a merge by ranges of values was not tried.

## Choosing

All of this was reasoned, and the thresholds were not tuned.

- A dashboard's query for one customer's last 15 minutes could use the index too, and would trade a few milliseconds in memory for a request to the store. Choosing by what is cached would trap it:
  once it took the index, its files would never become warm. So a scan with a time range or a top-N takes a chosen index only above 64M rows.
- Selectivity comes from a sample that apply reads, and not from finished queries, because the queries that most need an index time out. The price is that a rare value of a column with few values gets none unasked.
- Requests go through the store, as `pause` does. The committer lists them every 5 s.

## Top-N after long compaction

Compaction merges only neighbours in commit time, and only once they are as old as they are long. `IndexingTest` runs 300 rounds with updates of any age, and checks that the files which reach into
the last 1, 4, 16 or 64 rounds hold nothing older than four times that. So the bounds of a column such as `updated_at` go on pruning.
