# The tail at the peak, and what else a small tenant's query pays for

[Pages and one tail](pages-and-tail.md) had been measured on a model with a 37th of the commits. Every node follows all 25,000 a second, and knows the deletes of all files.

## Queries waited for the tail

Three query nodes over a billion rows collapsed at 2,000 queries a second, and the slowest 1% "waited for the store". The first guess was pages of new runs. The profiles showed that nine in ten of those waits were for the line items' tail, and that queries were building a third of it themselves.

One thread fetched each round of batches and then appended them, which took 0.45 cores on hosts that stole a quarter. It showed nothing until it had reached the head, so a query also waited for batches beyond its own.

| cause | share of a node's samples | now |
|---|---|---|
| Fetching and appending took turns | | Each has a thread. A batch is shown as soon as it is in, and wakes those who need no more. |
| A lookup in the node's strings for each entry of a dictionary, with three cache misses in a row | 4.1% | 256 lookups at a time, step by step. |
| A hash entry for each rewritten row | 2.0% | One for a parent's children. |
| Decoding Parquet | 2.1% | As it was. |
| 12 to 24 million rows were pending, and took 1.1 GB of the 1.3 that a smaller heap would allow | | Half of the heap's cache, and an entry in place of 22. |
| A version was served after 5 s, with or without its pages | | Up to 20 s, for pages and deletes alone. |

The gains of these changes were not measured one by one.

**Entries by stretch** had been rejected, since under a key like `(tenant, id)` each row would be compared with all of its tenant's changes. Now a stretch gets one entry only if it has at most 64 rows, and the hash table has fewer than three for that value. Any other is hashed row by row, so both kinds of key have a bound.

**Keeping only the node's own buckets** was not built. A child's row names no tenant, a delete names none, and any node must be able to answer for a failed owner.

Two cliffs remain. Once apply lags by more than the tail holds, which is about 70 million rows in 1.9 GB (computed), tenants scan the pending segments. And a new index rebuilds its table's tail while queries wait. A dropped column no longer does.

At the full size, with 5,000 queries a second on eight nodes, the tails took 0.5 GB and 2.8% of a node's samples. Reading pages took 22%, of which the deletes' sieves had 6.6% and the tail's filters 3.4%: both wait for memory.
Deciding which pages to keep took 3.5%, since it looked at every page for each version. A plan now remembers the parts that lack nothing, which was not measured again.

## Deletes

Each position made its own list of every file's masks, four times a second, and the first queries of a version made the sieves. A stretch took two sieves and about six cache misses.
A version's files now have one list, which is made before it is served. Recent deletes are added in place to the sieve of the stored ones: bits are only ever set, so older versions' readers merely look at a bitmap more often.

Pages store a parent's key, `_file` and `_row` as stretches. Masks and joins unpacked them to rows, and found the stretches again, three times over. They now read them as they are.

## Where everything fits

Compactions of under 1 MB published no runs, and the tail cannot stand in for their files. Scanning those was a tenth of the sessions' samples at 2M rows. Every compaction now publishes its runs.
That change also led the simulation to a job that stayed on the board for ever, because its index had been the mirror's last.

`scripts/portal --scale 2 --target mirror --queries 8000,12000,18000,24000 --warm-up 50s --duration 15s --seed 7`, three runs of each in turn, on an idle machine of 32 cores (AMD EPYC). The node has 8. All checked answers were right.

| queries a second | 0.5.1: CPU for each, ms | p99, ms | `fa705cae`: CPU | p99 |
|---|---|---|---|---|
| 8,000 | 0.47 to 0.51 | 14 to 16 | 0.56 to 0.61 | 13 to 15 |
| 12,000 | 0.42 to 0.44 | 18 to 23 | 0.56 to 0.59 | 37, 58 and 103 |
| 18,000 | 0.42 to 0.50 | 58, 188 and 2,212 | 0.54 to 0.57 | Overloaded, with 13,200 to 13,900 answers a second |

Before, 12,000 a second had a p99 of 231 to 356 ms, on another machine. `fa705cae` has other changes too, to the executor, the caches and the order of work.
**A query still costs a third more than on slices, and 24,000 a second needs 0.3 ms.** These shares of the sessions' samples stand in the way. They are from one profile on a busy machine, before the changes above.

| | share |
|---|---|
| Reading and writing the connection, parsing, settings and binding | 30% |
| The executor and admission | 23% |
| Translating the 2% of statements that are new | 12% |
| Planning the scans | 10% |
| Pages; the tail's rows; files without runs | 7%; 6%; 9% |

No method has over 2%. In a node's second minute the compiler takes a further quarter of its processor time, in both releases. Only 8% of the samples ran in its slow code, so we were wrong to suspect that.

A filter of each page's labels would spare a small tenant most of its pages in new runs. Reading labels was 1.6% of the samples, so it was not built.

**Five panels,** from 10M rows and for 40 s, in turn with 0.5.1 on the same machine: a p99 of 9.6, 10.8 and 12.3 ms against 8.7, 9.0 and 1,152. The host took cores during the last of each. The lookup by key has slowed most, from a median of 2.5 ms to 3.5, and the cause was not sought.

## Other schemas

`shops` and `helpdesk` ran at 600 queries a second, on a busy machine, with every checked answer right. A table whose key starts with the tenant is scanned, and its statements took 1.4 to 2.1 ms, as those on indexes did (1.6 to 3.0).
Neither was compared with slices. These were, in one run each on a busy machine, with tables of a million rows and 100 for each tenant. They are ms of work for a small grouping.

| | 0.5.1 | now |
|---|---|---|
| `tenant = 5` | 0.23 | 0.24 |
| The same where the tenant leads the key | 0.29 | 0.30 |
| The same in a table of 4,000 rows | 0.20 | 0.19 |
| `tenant = 5 OR is_public`, with 200 public rows spread over all 61 row groups | 0.33 | **1.73** |

The last visits each row group that has a public row, in every query. Finding those rows once for each batch would mend it, and was not built.

Strings without a dictionary were 13% of the samples of a mix of mid-sized tenants' queries, mostly in spelling tracking codes letter by letter. Eight are now spelled for each load.
