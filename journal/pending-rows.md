# Pending rows, masks and indexes on a query node

## The problem

A live view is the target table united with its pending changes, at a position that moves four times a second. At Kestrel's peak each move brings 150,000 rows, a third of which replace older ones,
anywhere in the table. Queries must stay fast with 30M rows pending, and memory must stay bounded with 735M.

The design's prototypes (†, 100M applied and 30M pending rows on 12 cores) had ruled out deduplicating in each query (306 ms for a point query†) and an anti-join (126 ms†).
They favoured masks over sealed DuckDB segments (5 to 18 ms†), but with static masks, and each batch cost 48 ms† to append. They left the key index and per-snapshot masks unmeasured.

## The choice

**Pending rows have no layout of their own.** A node reads the segments that capture and compaction wrote, exactly as it reads target files. Both are sorted by key, so there is no key index to build,
to bound or to rebuild on a cold node. What is cached belongs to the file, and apply adopts those very files, so a file stays warm when it moves from pending to applied.

| tier | holds | bound |
|---|---|---|
| Disk | Blocks of 1 MiB of stored files, with checksums kept in memory | `query.disk_cache` |
| Memory | For each row group: decoded columns, indexes, keys and masks, each evicted alone | `query.memory_cache` |

A decoded long takes as many whole bytes as its row group's range needs, and a string is a dictionary code packed the same way. That is a few primitive arrays for 16,384 values, so the collector has little to trace.

**A mask is a function of the row group and the batch alone.** However compaction and apply arrange the changes, the same rows are hidden at the same position. So each row group keeps its last few masks,
and a snapshot brings the nearest one forward by intersecting sorted keys with the REWRITES segments since. Making a snapshot costs nothing, a new version invalidates nothing, and a row group that no query touches is never masked.
Filters run first, and only a group in which something passed needs its mask. That cannot revive a replaced row, because masks are made from keys and never see a filter.

**Warming is the same code, run early.** Each table notes which columns, indexes and masks its broad scans needed, and how far back in its history they reached. A background thread prepares new batches while `serve_through` trails the head,
and a new version before `live` switches to it. It has a time limit and a budget, and no answer depends on it.

**Scans use general techniques only:** statistics of a tree of files, of row groups and of zones of 1,024 rows; binary search where a column is sorted; conditions decided once for each dictionary entry; a hash index on a column of a row group
after its fourth equality scan; top-N as a filter that tightens; the join values of the smaller side as a filter on the other; and an end to a look-up by key once every key is found, newest files first.

## What we measured

The figures come from a throw-away harness. Real capture and apply wrote Kestrel's three main tables at 25,000 commits/s to a folder, and one whole query node, DuckDB included, followed a replay of it
behind S3's GET latency while answering the five panels at 100 queries/s. They are single runs of about 30 s. The 32-core AMD EPYC was shared, at a load of 75 to 150, so times are inflated,
and only runs made side by side compare. Cores include the client.

| side by side, from 100M rows | median | p99 | cores |
|---|---|---|---|
| Apply running, 5 to 11M rows pending | 47 ms | 97 ms | 2.0 |
| Apply paused, 22 to 42M rows pending | 48 ms | 91 ms | 2.0 |

Each alternative below is a one-line change, run beside the unchanged code and without the head check's latency.

| alternative | cores | against | note |
|---|---|---|---|
| Each snapshot works its masks out afresh | 3.1 | 1.8 | The two broad panels took about twice as long, and the gap grows with the backlog. |
| No warming | 2.6 | 2.0 | A median of 4.5 s against 0.5 s, on a machine so busy that neither had worked off its cold start. |
| No equality indexes | 2.2 | 2.0 | Within the noise. We expected far more: a scan of a packed column is cheap, and the time goes to gathering the surviving rows, one cache miss each. |

With 109M rows pending and a heap of 1 GB, a cold node gave its first answer 5.3 s after it started. Its cache stayed at its bound of 410 MB, and it summed all line items in 7.4 s.
[A later run](final-check.md#twenty-minutes-behind) reached 743M rows, on several machines. Beyond the caches, a node holds a description of each file, and of each batch that is not compacted yet. That part grows for as long as every apply node is down, so at 15% of the heap
the node stops following the metalog and says why. It cannot serve an older position instead, since no read may move backward. Reading the descriptions back from the store for each query would keep it answering, at 14,400 requests for each hour of outage.

Random UUID keys were the worst variant, through the join of 50,000 shipments to their invoices, which no statistics can prune. Three changes were made for it: reading the newest files first and stopping once every key is found;
a hash table of the keys; and a bit set in front of that table, small enough for the processor's cache. The last took that panel's median from 223 to 74 ms and the node from 4.4 to 2.8 cores (50M rows, one run after the other).

With 90% amendments the node needed 1.8 cores (50M rows), a third of its Java time going to masks. Amendments spread over all history, and 1,000 tables, were not measured here.

ZGC did not help under this load (p99 273 ms, against 151 ms with G1 beside it). That deserves another look on a quiet machine.

A top-N scan first held all rows that tie with its last, which is the whole table when it sorts by a column with few values. It now streams them past 100,000.

## What we did not build

- **An index of pending keys,** as the design proposed. It costs memory and work for every changed row, read or not, and at 735M rows needs tiers of its own. Sorted files answer the same question for the row groups in use.
- **Caffeine for the caches.** Its frequency filter turns away new entries, and the newest files are the hottest; and it is not deterministic, which the simulation needs. Second-chance eviction over slots that live in the row groups also spares a hash look-up for each column.
- **Cached filter results for each segment.** Dashboards draw their parameters anew and their windows move, so a pair of segment and value recurs only a few times. The index serves every value.
- **A disk cache that survives a restart.** It would need checksums and names on disk, to save a few seconds.
