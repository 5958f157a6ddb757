# Scaling out the analysts

**Question.** Query nodes share nothing but the store, so analysts should scale with machines. But every node ingests every change,
and every read asks the store for the head. Does either get in the way?

**Method.** AMD EPYC virtual machines, one for each node, with TLS, linked by tunnels that use the machines' own cores. Their speeds differ by up to a factor
of two. Query, apply and store machines had 4 cores, and the source and the load generator 8 each. Single runs, each with 600 answers checked and `verify` at the end.

**The source's limit** came first. One source machine passed every gate at 14,000 and 19,000 commits/s, with a commit p99 of 32 and 81 ms, and at 22,000 held 20,600.
Three held 16,000 with a p99 of 148 ms. So 19,000 is at the edge: in the ramps below every commit was acknowledged, but a step's commit p99 was anywhere from 67 to 310 ms.

## The curve

Commit `0852f35`, `tidewater bench ramp --rate 19000 --start-rows 10M --warm-up 45s --duration 14s`. Each cell is the dashboards' p99, and the query machines' cores.

| analysts for each machine | 1 machine | 2 | 4 | 8 |
|---|---|---|---|---|
| 50 | 93 ms, 1.5 | 145 ms, 2.8 | 132 ms, 4.7 | 97 ms, 9.8 |
| 100 | 110 ms, 2.3 | 117 ms, 4.0 | 132 ms, 6.8 | 141 ms, 15.9 |
| 150 | 211 ms, 2.8 | 258 ms, 5.3 | 141 ms, 8.1 | 197 ms, 19.2 |
| 200 | 1,978 ms, 3.4 | 1,325 ms, 6.6 | 395 ms, 10.0 | 694 ms, 23.3 |
| 250 | | | 8,413 ms, 11.8 | 5,243 ms, 26.3 |

Each machine gives out at about 200, when its 4 cores are full. So four and eight beat one and two by less than it seems: 200 was just past the limit there, and just within it here.
The slope is 9 to 13 ms of CPU for each query, over 0.7 to 0.9 cores for following the changes. The store took 1.1 to 2.9 cores throughout, because a node's head
checks are shared and have a ceiling. At 8,000 commits/s, release 0.1.0 had served 200 analysts on one machine and 1,600 on eight, with p99s of 155 and 131 ms.

## Killing one machine of each role

Commit `dfd8b01`, 14,000 commits/s, 1,000 analysts, 8 query, 3 source and 2 apply machines. Each node was killed and restarted 15 s later. None of 150,005 queries failed, and the slowest took 754 ms.

| killed | worst second's dashboard p99 | worst second's staleness p99 | writes |
|---|---|---|---|
| A query node | 571 ms | 1.4 s | unaffected |
| The committer | 153 ms | 1.3 s | unaffected |
| The store's leader | 547 ms | 1.6 s | unaffected |
| The source's leader | 281 ms | 6.1 s | Stopped for 1.2 s. The slowest commit waited 5.4 s, and the queue lasted 40 s. |

In 0.1.0 the store's leader was the costly one, at 2.3 s. Voters now stand for election as soon as they find its port closed. The source's new leader starts well below the offered rate, probably
because it has compiled none of its SQL path, and this close to its limit it catches up slowly.

**The first such run, at `2928c5a`, lost two source nodes.** A minute after the leader's kill, its successor ran out of heap, and 14 s later so did the third node. After a restart `verify` passed.
We took no heap dump. It fits a fault found separately at that time, a leader keeping every chunk of a snapshot that it sends, which `beb0a6f` mends. Why a node that restarted on its own disk
would have needed a snapshot is not explained. In a later run at `dfd8b01`, two successive leaders were wiped 10 s apart, by a slip in our timing. The third node sent both their snapshots of about 3 GB with at most 1 GB of
live heap. Writes stopped for 48 s, until the first had its rows, and `verify` passed.

## Changing nodes under traffic

At 8,000 commits/s and 200 analysts on two query machines, we restarted all ten nodes 15 s apart, which also upgraded them from 0.1.0. Then we added a store node and a query node,
replaced one of each with an empty folder, and drained the new store node. None of 50,000 queries failed, every checked answer was right, and `verify` passed.

| step | result |
|---|---|
| Restart | Healthy after 3 to 8 s, and one source node after 14. |
| The source's leader restarts | Writes stopped for 5.1 s, and staleness reached 7.1 s. The node before it had only just caught up. |
| The second query node restarts | All 200 analysts moved to the first, itself 15 s old and on 4 cores. They waited up to 5.6 s, for about 20 s. |
| A store node is added, replaced or drained, with 1.2 GB stored | It had its share within 15 s, was healthy after 11 s, and was empty after 9 s. |

It found one bug. A rebalance that met a deleted object made `status` report a damaged copy.
