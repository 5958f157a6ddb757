# Reading by column

## The problem

A miss fetched 1 MiB blocks of files that lay row group after row group, and so every column. At [a tenth of the full size](lived-in-history.md) no sum over all line items ended,
64% of the lookups of an old shipment took over 10 s, and the dashboards queued behind both.

Figures here are from one shared machine: 150M lived-in rows in 2.5 GB, one query node with 400 MB of memory cache and 200 MB of disk cache, S3's latency, 1,000 commits/s and 50 analysts.
It had 30 to 70 runnable threads on 32 cores, so trust the counts more than the times. Each run was made once.

| | before | by column, through DuckDB |
|---|---|---|
| H5 with no traffic | 11.7 s | 1.5 to 1.7 s; 598 MB in 206 requests |
| H5 beside traffic and H1 | outlasted the retention of 30 s | 5.9 s, at worst 9.2 |
| H1: p50, p99 | 257, 611 ms | 112, 624 ms |
| Dashboards beside both: p50, p99 | 77, 409 ms | 66, 673 ms |

The dashboards' p99 was worse, in a run that completed five H5s where the other completed none. We have no run without history queries to divide it by.

## The layout

| option | | |
|---|---|---|
| Row groups of 1M rows with page indexes | reasoned | What other engines expect: Spark would need few requests too. But the row group is our unit of statistics, masks, decoding and key lookup, so each of those would have had to learn pages. |
| The same small groups, one request for each chunk | reasoned | No new layout, but 2.2M requests for H5 at full size. |
| **The same small groups, with a column's chunks together** | built | Only offsets change, so every reader, old and new, reads both layouts. H5 would take about 27,000 requests at full size, going by the 206. |

Parquet does not require a row group's chunks to be adjacent. We feared Spark, which gives each group to the split that holds its supposed midpoint. That point still lies within the file, so exactly one split gets it.
Spark with splits of 128 MB and of 3 MB, and PyIceberg, agreed with the SQL port on a count and three sums over 6M shipments with deletes. DuckDB reads the layout in a test.

It has two costs. Other engines make one request for each chunk, where they could join neighbours. Compaction reads its window of 4 MB with one request for each column, side by side.
The key's columns stay interleaved, so that apply gets a group's keys in one request.

## The caches

- **Pieces, not blocks.** Each request's answer is cached as it came, and a later read fetches only the gaps. One entry for each chunk would have been a million files on 24 GB.
- **Sweeps keep nothing.** A cache that admits on the second use would not have worked: one scan uses a value twice, to filter and to yield it. So a scan is judged by its size before it starts.
- **Recent files have their own queue**, since many scans that each fit could still cycle the cache. Recency is judged by commit time, so a cold node knows it at once.
- **A lookup scouts only at its first wait**, so that one which is cached pays nothing. A cold H1 is about 15 requests and 400 kB. Reading its three tables one after another took about 170 ms, and together about 100.

## Peers

One node used about 20 ns of processor time for each row, TLS aside, and fetched 4.4 bytes. At full size that is 360 s of one core and 80 GB, so one node cannot do H5 in a minute beside its dashboards.
Sending rows to the asking node would only move that traffic, so peers return totals. Nothing of a sweep is cached, so files have no owners: each node takes the next share. The asking node repeats
whatever peers still hold when no share is left, which needs no time-out. At a tenth, on four query nodes and without traffic, H5 took 8 to 25 s. [The full size](full-size.md) came later.

Grouped totals and joins still run on one node.

## What failed

- We guessed that adding in Java, on columns that are not packed for the cache, would halve the processor time. It stayed at 21 to 24 ns a row, with half of the rows passing. Decoding deltas and allocation lead the profile.
- Only files that arrived while a node ran were fetched unasked. At a tenth, with a disk cache of 2 GB, the lookup of a recent shipment had a p50 of 58 ms, so it mostly waited for the store.
  Earlier recent files are now fetched too, while there is room. The peak writes about 2.7 GB in five minutes, so that cache was also too small.
- We let 1,024 reads run ahead, thinking them cheap. On a query node each takes two or three platform threads. With the machine overloaded eightfold, a cold node had over 900 threads and stopped following the log.
  Now 64 run and others queue. At that overload the node got 1.5 cores, fell up to 20 s behind, and dashboards waited 28 s; the old code was not tried there.
- A sweep that yields few rows, as a search with no index does, stayed in the quick lane. Since waiting for the store frees a place there, dozens could run at once. At a tenth such searches saturated the store,
  and H5 beside them took over 120 s. Sweeps now go to the heavy lane, which has not been measured at that size.
