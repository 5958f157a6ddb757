# Scaling out the analysts

**Question.** Query nodes share nothing but the store, so analysts should scale with machines. But every node ingests every change,
and every read asks the store for the head. Does either get in the way?

**Method.** Commit `75b44a4` on AMD EPYC virtual machines, one for each node, with TLS, linked by tunnels of about 100 MB/s that use
the machines' own cores. Query and apply machines had 4 cores, store machines 2 or 4, and the source and the load generator 8 each.
`tidewater bench ramp --rate 8000 --start-rows 10M --warm-up 40s --duration 15s`. Single runs; all 600 checked answers in each were
right, and `verify` passed. The source used 3 of its 8 cores, so 8,000 commits/s was not its limit, which we did not look for.

| analysts for each query machine | 1 machine: p50, p99 | its cores | 8 machines: p50, p99 | their cores |
|---|---|---|---|---|
| 50 | 64, 110 ms | 1.3 | 62, 110 ms | 9.3 |
| 100 | 66, 120 ms | 2.1 | 61, 118 ms | 13.1 |
| 150 | 67, 220 ms | 2.3 | 62, 121 ms | 16.3 |
| 200 | 67, 155 ms | 2.7 | 62, 131 ms | 19.6 |
| 300 | 362, 1,394 ms | 3.5 | 104, 4,024 ms | 25.4 |

Eight machines served 8 times the analysts, to the ramp's coarse step. Each gives out between 200 and 300, when its 4 cores are full.
The slope is about 8.5 ms of CPU for each query, over 0.7 cores for following the changes. The store took 2.6 to 3.3 cores throughout,
because a node's head checks are shared and have a ceiling.

**Killing one machine of each role,** with 1,000 analysts, 8 query, 3 source and 2 apply machines, each down for 15 s. None of 200,002
queries failed.

| killed | worst second's dashboard p99 | worst second's staleness p99 | writes |
|---|---|---|---|
| A query node | 837 ms | under 1.5 s | unaffected |
| The committer | under 300 ms | under 1.5 s | unaffected |
| The store's leader | 2.2 s, and over 400 ms for 8 s; the slowest query took 2.3 s | 2.4 s | unaffected |
| The source's leader | 170 ms | 5.4 s | stopped for 1.6 s |

The store's leader is the costly one, since no read can prove its position without it. The queue then takes seconds to clear, because
each analyst's connection serves its overdue panels one at a time.

**Not done.** Two and four query machines. A billion mirrored rows: by the sizes at 100M, the source and three store copies need about
110 GB, and the largest disk at hand had 80.
