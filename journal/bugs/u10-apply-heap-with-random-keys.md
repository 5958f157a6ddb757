# U10: apply ran out of a 192 MB heap at 2.4M rows with random `uuid` keys (not reproduced)

**Found by** the search of 0.3.0, by models that read and ran it.

Four runs beside PostgreSQL 18, each to 4M rows with random `uuid` keys and scattered updates, on a busy machine. Apply survived all and caught up.

| heap | load |
|---|---|
| 192 MB | 100,000 rows at a time, `apply.interval=1s`, with a full collection every 500,000 rows |
| 192 MB | 500,000 rows at a time, the default interval |
| 144 MB | The same |
| 144 MB | The same, with G1 regions of 1 MB in place of 8 MB |

In the first run the live heap rose to 72 MB at 2M rows, and was the same at 3M and 3.5M. That is the key cache filling its quarter of the heap, so memory does not follow the table's size.
The one failure may have been an index build (C7), or a heap of only 24 regions. Neither is shown, and nothing was changed.

**Tried to break it.** Not tried: there is no fix and no outside check, and the runs above were not repeated.
