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
