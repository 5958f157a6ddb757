# Cached columns outside the heap, and reading less

## The problem

A query node's heap was 60% of its machine, and analysts' scans filled 40% of that with columns and Parquet's bytes. So pauses took 30 to 110 ms, and tenants' pages lacked the page cache.
Bringing masks forward took 10 to 14% of every node at the peak, whether or not anything read them. Two searches by `tracking_code` were two thirds of the analysts' bytes.

Figures from one machine are of 4 cores of a 2.1 GHz Xeon whose other 28 carried a load of 25 to 115. **The same build varied by a factor of two** with that load, so only shares of a profile and runs taken in turn say much.

## Who frees a piece

| option | verdict |
|---|---|
| Pins, released when a statement ends | Only reasoned. A scan of 50,000 row groups would pin more than the cache, and every holder of a column would have to release it. One forgotten pin leaks, and one missing pin gives a wrong answer. |
| An arena for each column | Only reasoned. An automatic one frees only after a collection of the old generation, and closing a shared one interrupts all threads. |
| Copy to the heap at eviction, for whoever still holds it | Only reasoned. The holder is usually dead and old, so every evicted byte would be promoted. |
| **Copy a block, then check a flag** | Built. One method touches native memory. A reader that loses the race packs the column again, onto the heap. |

So the executor does not read a piece in place, which was the aim. The copy is 8 to 17% of a warm scan's samples, but it is also where the bytes leave main memory, and pages are read into arrays too.
Since nothing is read in place, a piece need not be contiguous. It lies in frames of 2 kB, which cannot fragment.

- **Numbers and codes** are a page's blocks. Each block's bounds stay on the heap, so skipping one touches nothing.
- **Codes are those of the column's one table,** which pages and the tail use too. Sorted keys, and strings for which it is full, keep their row group's dictionary. Strings that Parquet left plain get codes if 2,048 rows show enough repeats.
  Translating 5,000 entries takes 275 µs, where packing a column takes 45. The five panels' lookup by key, which often meets a cold row group, went from 2.5 to 3.5 ms. So a table with frequent lookups keeps its large dictionaries apart. The panels were not run again.
- **Other strings are not in a page's form.** That spells or compresses a block, and a lookup wants one row.
- **Row groups of under 512 rows, and over 4 MB of strings,** stay on the heap as they are decoded.

Five classes of column became four, and the cache on the heap lost its columns, indexes, small files and the keys of masked row groups. It still has tails, masks, descriptions and the keys of pending rewrites. **The read path grew** by about 2,000 lines, with the lists below.

## Masks

One process followed 25,000 commits a second beside apply, and ran seven kinds of scan at about two a second. Each amendment rewrote all 22 lines of an order, which is harder than the benchmark.

| how a group's replaced rows are found | masks' share of the scans | the heap's cache |
|---|---|---|
| All keys on the heap, brought forward at every batch by another thread | Not in the scans | 2,000 MB, full |
| On demand: the first key of every 64 rows, and then the stretches that may match | 54% | 97 MB |
| On demand: the first key column is filtered as it is packed | 28% | 85 MB |

UUID and text keys still take the second way. Masks are made ahead only for scans that come ten times a second, and only for groups that they still ask for.
So an analyst's scan now pays for its own masks. In that test a row of three columns took 8 to 12 ns at a load of 66, where it had taken 3 to 4 at a load of 27 with its masks ready.

A table with an index by tenant no longer has its large new files fetched whole, unless lookups by key are frequent. What that saved was not measured by itself.

## What stays

Second chance does not protect a full cache: with no cold value in it, the first miss clears every mark. Files of the last 20 minutes also kept three quarters of it, though windows leave line items after five.
Now the piece goes whose uses are furthest apart, for its bytes. In the unit test, a scan of ten times the cache took under 1% of a hot set that filled nine tenths of it. No trace of real traffic was replayed.

## The machine

| of 32 GB | before | now |
|---|---|---|
| Heap | 19 | 9.6 |
| Pieces | In the heap | 6.4 |
| Resident, at 1 billion rows before and at 20 billion now | 23 | 15.5, with 4.5 of pieces |

**Pauses did not reach 10 ms.** At full size, with that goal for G1, they took 2.5 to 3.4% of the time, where 0.5.1's took 5 to 8%. The longest of each step were 70 to 160 ms, on hosts that stole 7 to 18% of the cores.
Under one load, two nodes with an eden of at least a fifth of the heap and one copying of survivors paused for 2.1 and 2.6 s in all, and the others for 4.0 to 5.2 s. Their p99 was 28 and 34 ms, against 16 to 28.
Heaps of 4 GB and more now have those settings. A collector without pauses was not tried.

## Reading less

**Lists.** Most have a join or a condition that no scan tests, so an exact top-N never reached them. Proving in the scan that a row has partners would have served only plain joins.
Instead the statement runs on the first 4N rows of the table that it is sorted by. If the limit is filled the answer is right, and otherwise it runs on up to 32 times more, to 50,000. A scan of under 4,096 rows is not cut, so a small tenant pays nothing.
It is not tried beside a narrower filter, in DuckDB, behind a policy that a scan cannot test, or in the order of a collation.

**A prefix** matches 195,000 of 800M codes, in every row group, which is why its index had to hold all columns. With the list cut in the index, only ten to forty row groups are read. So the index holds the key alone, at 16 bytes a row.
It is asked for at once if the statement can have no tenant, and a scan of twelve columns counts as three.

**A wrong guess: the join does not gain from an index.** `ops_claims` brings 90 random codes for each second of the peak, and nothing says that a code is unique. After five minutes that is 27,000 pages of 60 kB, for each node that is asked.
The whole column is 1.4 GB on each of eight nodes, and stays there as pieces. So beyond 1,024 values a join neither asks for an index nor uses one. This is computed, not measured.

**A join's keys.** At full size, a window of shipments joined to invoices took 15 s and read all 827M invoices, through a Bloom filter that had 21% of every node's samples.
The keys' bounds came from the files, and files of updates span all keys. Above 268M that was too wide for a bitmap, so no smaller run could show it.
The bounds now come from the rows found. Keys that fill them pass on a range, dense ones a bitmap, and scattered ones a sorted list. Each rules out files, row groups and blocks.
A window on `updated_at` still meets most row groups of the other table, since amendments lie everywhere. UUID and text keys still take the filter.

## A row from the store

The target of 30 ns is missed. With caches of 40 MB, three queries of line items took 57, 100 and 128 ns a row, where they took 14, 16 and 27 warm, at a load of about 110.

| of the node's samples | a sweep | a first read into the caches |
|---|---|---|
| The store's client, of which the socket has a tenth | 18% | 7% |
| Decoding Parquet | 14% | 6% |
| Writing the disk cache, and reading it back | | 6% |
| Packing | | 9% |
| Translating dictionaries | | 10% |
| Checksums | Under 1% | Under 1% |

We had guessed at passes and checksums. They cost little: the time is spread over the client's work for each request, the codecs and threads that hand over to each other. Both nodes were under two minutes old, so the compiler had a share too.

## TPC-H got slower

On a fresh node with 4 cores, at a load of 137 and with two warm runs, scale 1 took 1.03 of DuckDB's time on Parquet, and 0.92 of its processor time. [It had been 0.50](streaming.md). All answers were equal.
The executor's new loops came at the same time, and the two were not timed apart. In a profile of eight of the queries the compiler had 35% and scans 21%, with no method of theirs over 1%. Query 18 took ten times DuckDB's, mostly in the table of keys.
