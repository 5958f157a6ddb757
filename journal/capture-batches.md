# Packing, batch interval and takeover in capture

## The problem

Capture must take 612,000 rows/s in about a core, drain at over 3M rows/s, and create few objects, while live views stay under 2 s stale.
An object for each table and batch would be 240 creates a second at 60 tables, and 4,000 at 1,000.

## The choice

A batch is one object with all its segments end to end, and one metalog entry. The thread that reads the log only copies rows. Tables are decoded, sorted and encoded on a pool,
several batches upload at once, and entries are appended in order. Batches and heartbeats share one clock, so there are at most 8 creates a second until batches fill up early.

These figures are from `CaptureBenchmark` in capture's tests: 11 columns, a third of the commits updates, a store in memory with S3's delays but no cost per byte, 8 s measured after 4 s of warm-up.
CPU includes making the rows, and leaves out the collector and the S3 client. They are single runs on a shared 32-core AMD EPYC.

| load | interval | cores | bytes a row | creates a second | bytes an entry |
|---|---|---|---|---|---|
| 612,000 rows/s, 1 table | 100 ms | 0.57 | 14.3 | 19.0 | 900 |
| | **250 ms** | **0.56** | **14.2** | **8.0** | **800** |
| | 1 s | 0.63 | 14.2 | 5.3 | 800 |
| the same with random keys | 250 ms | 0.79 | 26.6 | 7.8 | 830 |
| spread evenly over 60 tables | 250 ms | 0.70 | 17.4 | 7.8 | 41,000 |
| spread evenly over 1,000 tables | 250 ms | 1.28 | 46.5 | 8.0 | 552,000 |
| 10 commits/s | 250 ms | 0.05 | 91 | 8.0 | 600 |
| draining a backlog: 6.1M rows/s, 3 GB heap | by size | 4.13 | 14.1 | 34.4 | 2,000 |

We expected longer batches to save CPU and bytes. They do not: at this rate even 100 ms fills several row groups. The interval trades only staleness against requests.
250 ms leaves 7 of the 15 creates a second to apply. At 1 s, batches reach their size bound first.

The weak case is 1,000 equally busy tables. Segments then have about 75 rows, and their footers, indexes and entry statistics outweigh the data. Compaction removes that within seconds,
so it was left. Skipping the standard footer in small segments would be the next step.

## Bounded memory

Sizes count a row's bytes plus 8 for each column, since narrow rows grow the most as vectors. A batch is cut at 48 MB of that, an open transaction is uploaded in chunks of the same size,
and all open transactions together keep at most twice that. Reading stops while an eighth of the heap is in flight, where a batch that is encoded counts only its files. Batches stay small in a backlog, and those that are ready together share an entry,
so the one append at a time (about 100 ms) does not limit a drain.

A transaction of 50M rows went through in 22 s with a 384 MB heap. Its entry was 36 KB, and was published 0.25 s after its commit.

## Two departures from the design

**DDL does not cut batches.** One entry for each DDL commit would make 1,000 `CREATE TABLE`s take about 100 s of appends. Instead every schema change and truncation carries its position,
and only the changed table's segments are cut there.

**The epoch is the head's plus one, not the consensus term.** With the term, a worker whose fence had an unknown outcome, or that failed later, could not take over again
until the next election, and PostgreSQL has no term at all. Now a worker reads the head, then asks a quorum, then creates the next slot. A deposed leader fails the quorum check.
One that passed it and then stalled read a head from before its successor, so it either loses the slot or is fenced in turn. The source checks the head's identity and hash before the create,
so a wrong database cannot fence the right one.

## When query nodes serve a batch

`serve_through` reaches a batch in the first entry written at least 300 ms, plus 0.5 µs for each of its first 500,000 rows and 0.15 µs for each further one, after the batch was published. The extra is capped at 5 s. Under steady load that is two entries later.
The first two constants are estimates of a query node's loading time. With 0.5 µs for every row, a transaction of 4M rows held all later commits back for 2.5 s, of which 2.3 were this wait.
The node's thread had loaded it in under 0.8 s of processor time, from a store without latency, and an estimated 0.3 s of those went to other batches. The third constant comes from that.
