# Stalls of a query node with a small heap

With a heap of 2 GB, 6,000 and 8,000 portal queries a second had a p99 of 260 to 290 ms, beside a median of 1.6 ms and idle cores. Small and large tenants had the same tail, so the whole node stalled.

G1's log showed two causes.

- **Large arrays.** With regions of 1 MB, every array of 512 KB is allocated outside the young generation. Large tenants' runs made up to 600 MB of them between two collections.
  The next collection then had no room to copy into, and its garbage stayed. One such storm had some 30 failed collections in three seconds, and queries waited 440 ms.
- **Fresh pages.** Marking cycles shrank the heap, and it grew again within pauses. Those took 50 to 140 ms, mostly in the kernel, where others took 10.

On a quiet machine with 8 cores, regions of 8 MB, no shrinking and compact headers together gave a p99 of 21 ms at 8,000 a second. That build had other gains too.
At 6,000 a second it had two full collections, of about 160 ms, and a p99 of 143 ms. The reserve was doubled for those, which has not been timed on a quiet machine.

The runs below are on 6 cores of a busy machine, once each. The tables grew from run to run, and other work often took the cores, so only the collector's figures can be compared.

| rows | options | longest pause under load | pauses with over 50 ms in the kernel | failed evacuations |
|---|---|---|---|---|
| 3M | as before | 144 ms | at least 7 | not counted |
| 3M | the heap touched at the start | 44 ms | not counted | 69 |
| 5M | as before | 116 ms | 12 | 3 |
| 5M | **large regions, no shrinking, compact headers, a reserve of 20%** | 107 ms | 9 | 0 |
| 6M | those, and the heap touched at the start | 56 ms | 0 | 5 |

Another run with the chosen options, starved of cores, still had a full collection.

Touching 2 GB costs 4.6 s of processor time at each start, and takes the memory at once. So only a node that is alone on its host does it, as with large heaps.
