# A restarted node's first minute

A node that was killed under the portal's load took minutes to reach its speed. Its lost slices were suspected, but compiling cost more: the compiler's threads took 190 s of processor time, and until they were done most code ran in its slow, counting form.

## Options

Each row is one kill of a lone node on 8 cores, with a heap of 16 GB and 1,000 commits a second. The full rate was offered from the moment that it served, 9 to 16 s later. The step of 12 s began a minute after the kill.
Two clusters shared a quiet machine of 32 cores, so all else had 8. The tables grew from row to row, and no answers were checked.

"Less inlining" is `-XX:FreqInlineSize=100 -XX:InlineSmallCode=1000 -XX:MaxInlineLevel=9`. "No speculation" is `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`.

| rows, queries a second | collector | change | compiler's seconds so far | CPU for each, ms | p99, ms |
|---|---|---|---|---|---|
| 20M, 5,000 | Shenandoah | none | 99 | 2.63 | 6,574 |
| | | Less inlining, no speculation | 87 | 2.26 | 4,456 |
| | | Eight compiler threads, and four translations at a time | 169 | 2.50 | 6,238 |
| | | All sessions at a low priority | 136 | 1.87 | 1,026 |
| | G1 | none | 92 | 1.78 | 270 |
| | | Eight compiler threads, and four translations at a time | 145 | 1.76 | 124 |
| | | The same, less inlining, no speculation | 66 | 1.63 | 257 |
| | | Less inlining, no speculation: two runs | 58; 59 | 1.47; 1.22 | 60; 38 |
| | | **Less inlining** | 66 | 1.22 | 107 |
| 2M, 8,000 | G1 | none | 100 | 0.94 | 90 |
| | | No speculation | 100 | 0.92 | 58 |
| | | Less inlining, no speculation | 64 | 0.74 | 325 |
| | | **Less inlining** | 61 | 0.56 | 28 |

## The choice

- **Less inlining** has the gain, and a warm node's cost for a query was no higher than earlier builds'. Speculation stays, since tight loops need it. The effect on analytical queries was not measured.
- **A lone node takes G1.** Its pauses stop no other node, as with three or more. Dashboards on it now meet pauses of some 30 ms, so whoever needs a p99 of 10 ms runs two nodes.
- **Slices are still loaded again.** With a store that had no latency, the node answered all 5,000 queries a second from about 30 s after the kill. Keeping them would need a proof that each is valid, and every change since its batch, which overlays hold for only 20 s.
  At billions of rows that trade is open.

## Before it takes tenants

At full size a returning node's clients [had a p99 of 10 s](portal-at-full-size-2.md#faults). Its deletes, sieves and tails were made only once a query asked, the warm-up ended 15 s after the start whatever it had done, and all tenants then came at once.

| what the first queries need at 20B rows | bytes | CPU before | now |
|---|---|---|---|
| Line items' deletes: 19M stretches in 4,200 files | 51 MB stored, 72 on the heap | 0.9 to 1.0 s | 0.35 to 0.5 s |
| Their sieves | About 3 for each stretch | 2.6 to 3.0 s | 0.3 to 0.45 s |
| Shipments' deletes, and as much for invoices: 19M rows in 184 files | 36 MB | 0.5 to 0.8 s | 0.35 to 0.6 s |
| Their sieves | | 0.15 to 0.2 s | **Worse:** 0.3 to 0.45 s |
| Tails of 12 to 24M rows | 0.5 GB | About 5 s on one thread, by their share of a node's samples | The same, with the segments fetched side by side |
| Runs' directories and dictionaries | | They already came with the pages. | |
| Compiling | | Over 60 s | The same |

The deletes are generated ones, for all 2.3% of the shipments that change late, in three runs of each build in turn. So making everything once takes seconds, and the collapses came only from repeating it.

- All but the pages is now made as soon as the logs are loaded, for every table with an index by tenant. The node takes no tenants until then, and beside a busy peer no clients.
- A tail holds all of its table's indexes from the start. The first lookup by tracking code used to rebuild it, while tenants waited.
- Deletes, directories and tails are loaded at the usual priority, also if a large query asks first. A block of pages that a large query is fetching is still shared at the low one.
- Among busy nodes the share of tenants grows over 8 s, or a minute while there is a queue.

That left the compiler. Two nodes, the store, the source and the clients shared four cores, at 5M rows and 300 queries a second, and one node was killed and started. Each row is one run, and the machine's load fell from about 130 to 60 for the last, **so the gains are uncertain**.

| rehearsal, once the node is able | runs | worst p99 of its clients in 5 s | over a second for |
|---|---|---|---|
| 15 s | 796 | 9.4 s | 30 s, until the load rose |
| Up to 45 s while a quarter is slow, on half of the cores after one round | 910 | 3.5 s | 20 s |
| **The same while a tenth is slow** | 1,408 | 0.29 s | |

No warm-up there took over 27 s, and the limit is now 30, so that a restart still ends within a minute. A node that reconnects within a minute now gets another before its heirs fetch its buckets.

**Still open:** a query counts as slow by its time at the peer, which includes the peer's waits. And a returning node's connections are new, so it [cannot refuse](overload.md#small-queries-at-the-door) if they overload it.
