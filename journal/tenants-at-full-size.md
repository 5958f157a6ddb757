# Tenants of the full size

**Problem.** The portal had run at a tenth, where every tenant's rows fit its owner's disk. At 20 billion rows they do not.

## The roofline

This is arithmetic, from measured sizes. In a run a line item takes 16 to 17.7 bytes, the more the smaller its page, and a shipment or an invoice 25 to 29. Most queries read 3 to 6 bytes of a line item. About a quarter read line items at all.
Under Zipf 1.1 the tenant of rank r has 2.7 billion × r^-1.1 rows, and each tenant returns every 90 s. Links and directories take about 2.3 GB of each node's disk.

| disk cache, and the slices' share | line items are streamed up to rank | queries beyond the 100 largest tenants' that wait for the store |
|---|---|---|
| 16 GB, two thirds | 3,100 | 1% |
| **16 GB, five sixths** | 1,150 | 0.3% |
| 20 GB, five sixths | 400 | 0.1% |

So with two thirds the store would have set the p99. Streaming whole pages once for each visit takes about 220 MB/s of a link of 200, half of it for the ten largest tenants. The columns that a visit needs take about 80.
Rank 50 has 33 million line items, whose columns alone take 0.7 s to arrive. The 100 largest will therefore miss a p90 of 1 s.

## Pages by column

| option | |
|---|---|
| A request for each column of each page. Not built. | 20 kB each, so 4,000 requests a second on a node. |
| Larger pages. Not built. | A page is the unit of time windows, merging and slices' chunks. |
| Slices that keep masks and point at the store's pages. Not built. | It spares links and deletes, but takes about 0.8 GB of heap, and fetches as much. |
| **Bands:** up to 8 MB of one tenant's pages, with their bytes rearranged by column | Pages stay as they were. The directory grows by about 30 bytes for each, so no round trip is added. |

## The model

`bench portal` with 1,000 tenants and 95M rows has every hundredth tenant of the full size, from rank 100 on: a twelfth of a node's. It had 608 MB of memory cache, 1,080 MB of disk, G1, S3's latency and about 40 amendments a second.
A sweep gave each tenant one page of nine evenly drawn templates, in 30 s. Its line items had one large run, where the full size has six.

| a sweep of 9,000 queries, with bands alone, at a load of about 35 | |
|---|---|
| p50; p99 in three sweeps | 1.6 to 2.1 ms; 62, 39 and 22 ms |
| p99 of ranks over 10,000, once warm | 8 to 9 ms |
| p90 of ranks 100 to 300 | 0.7 to 1.1 s |
| For each query: CPU, with DuckDB and the compiler | 3.8 to 5.2 ms |
| Garbage | 2.2 MB, a third of it from streamed pages |
| From the store | 32 to 43 kB, in 0.1 to 0.2 requests |

At 1,250 queries a second that is 5 cores or more, 2.8 GB/s of garbage and 45 MB/s, without the largest 50 tenants and the peak's writes.

The changes of the next section, and fewer copies in streamed pages, were run only at a load of over 100, where times meant nothing. Slices then had 846 MB of the disk for 720, and garbage was 1.9 MB a query.
But the node fetched 70 to 150 kB a query. By the code, it kept fetching whole indexes ahead into a disk with no room for them. That now goes by the room that slices leave, and **was not measured again**.

## Room

These were found by reading.

| before | now |
|---|---|
| A tenant that was too large for the disk was loaded into the heap, and moved to the disk from there. | It is streamed. |
| On a full disk, upkeep dropped whichever slices it met first, down to 256 kB. | A thirty-second of the shelter stays free, and the largest slices go to keep it so. |
| Tenants were loaded ahead in the order of their values. | The smallest come first. |
| Second copies of the first tables to be indexed took about 2 GB that the last table would need. | They wait until all indexes are built. |

## Slices that were lost together

At a tenth, beside analysts and with a retention of one minute, nodes' slices fell from 6 GB to as little as 0.8 about 100 s into the peak. That remainder is the share of shipments and invoices.
The likely cause: scans pushed pending segments out of the cache, upkeep fell behind, and a query met a segment that cleanup had deleted. That cleared the table's overlay, and so cost all its slices. No profile covered the moment.

Such a query now drops only its own slice. Pending segments are sheltered on disk, and a round of upkeep that passes 5 s ends on eight threads. The log tells of a slow round, and of an overlay that starts again.

## The first build

By reading, nothing in it grows faster than the rows. The line items make about 1,300 runs, and five merges of 256 take turns with the sorting. So the store needs about 800 GB for one copy, and twelve apply nodes should take 10 to 16 minutes.
The longest task is the largest tenant's 9 GB in each merge. Until a table is covered, an exact answer needs a scan of the rest, so most queries of it are still refused.
