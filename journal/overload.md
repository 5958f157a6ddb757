# Large queries give way, and overload is refused

Every query waited for a place for as long as it took. Large ones held the places that small ones needed, and with 8,000 busy connections a node stopped following the log.

## The rules

- A run in Java starts among the lookups. After 2 ms, or once its scans promise as much, it queues for one of about as many places as there are cores. Its rank rises with each doubling of its cost.
  Plain turns would leave every large run half done, with its memory held.
- A fixed limit on the wait would refuse a burst that the node is working off. So refusals begin only once the queue has stood for two seconds without shrinking.
- Waits are measured in the node's processor time for each core. By the wall clock, a slow store would cause refusals that relieve nothing.
- The limit is 500 ms because a client's pool is small. At 10,000 queries a second Kestrel's largest tenant sends 75, which then hold 37 of 128 connections.

These were chosen by reasoning. Only the crowd below was measured.

## A crowd

Up to 8,000 connections sent queries by key without a pause to a node on two cores, beside 200 commits a second. The machine was shared and heavily loaded, and at least a fifth of the logins failed. Thread dumps told more than the figures.

| | where the sessions were | worst lag |
|---|---|---|
| The rules above, with 4,000 connections | 631 at the gate's lock, 122 at agreement's, 96 at the head check's | 7.5 s |
| One thread takes the gate's lock for all who arrive; a lone member's round needs no lock | 2,119 at the head check's lock, 571 at the follower's | 11 s and rising |
| Reads share one relay, and the newest snapshot needs no lock | 6,484 in the gate's queue, 15 at any lock | 3.4 s once, otherwise up to 1.4 s |

A crowd's threads have a low priority, and a lock passes from one to the next only as fast as they are scheduled. The store's answers needed the same locks.

Unlimited refusals failed too. Clients tried again at once, and while 2,500 a second were refused, answers fell from 3,500 to 800 a second. Refusals are now limited to one for each 3 ms of processor time.

In the last run the node answered 870 to 1,700 a second once the logins had ended, against 3,900 with 16 connections. So such a crowd still costs throughput. How much of that is due to the low priority on a busy machine is not known.

## A pool hides the queue

At 20M rows, a node that could answer 3,600 queries a second was offered 5,000 through 128 connections. It refused 0.5%, and every tenant waited 3 s.
So the limit of 500 ms was too long for a pool. To pass 5,000 a second, its connections may be held for only 25 ms on average.

| option | objection |
|---|---|
| A much shorter wait for all | It refuses 64 analysts who are content to take turns. |
| Refuse when all of a user's connections are busy | The same. A full pool looks like clients that each wait for their answer. |
| **Refuse costly queries, only on connections that mostly carry small ones** | An overload of small queries alone still queues in the client. |

The first version counted only costly queries as waiting. Their number kept dipping below 32 while the pool was full, so it never acted. Small ones now count too.

The figures are of one process on two cores of a busy machine, at about 5M rows without writers, with a quarter of the pages drawn by tenant size. It could answer about 1,300 a second.
The steps ran in this order, once each, and the compiler may still have been at work.

| offered a second | rule | CPU for each answer | refused | small tenants' p50 | p99 |
|---|---|---|---|---|---|
| 3,000 | off | 1.85 ms | 2.2%, and 23% timed out | 6.3 s | 10 s |
| 3,000 | on | 1.45 ms | 3.3% | 4.9 s | 8.9 s |
| 6,000 | on | 1.36 ms | 1.8%, and 35% timed out | 7.5 s | 10 s |
| 1,300, once the client's queue had emptied | on | 1.56 ms | 1.2% | 5 ms | 78 ms |

Lag stayed under a second. The rule held the costly queue at eight, but **it did not make waits short here**: about 95 small queries then waited for the two cores themselves.
It should do more where large tenants take most of the time, as at 20M rows. That has not been measured.

## Small queries at the door

A full pool looks like clients that each wait for their answer, and refusing those only costs throughput. But a pool's connections have been idle before, and a load generator's never are.

| option | objection |
|---|---|
| Refuse any small query that finds a long queue | pgbench with 128 clients would fail, though it waits 10 ms. |
| Judge a connection by whether it is idle now | A pool that reuses its newest connection keeps those busy even while refusals work. |
| **Refuse on connections that have once had time to spare, and give up if the refusals do not drain the queue** | A pool that is overloaded from its first second is not helped. |

A tester (a model) offered a node on one starved core 2.2 times its capacity. Refusals began after 8 to 12 s, the pool's queue then drained, and the median wait fell from over 4 s to 10 ms. Throughput under those refusals was not measured.

On 8 quiet cores, in steps of 10 or 12 s, the rule hardly acted. Lag stayed at 1.2 s or less.

| rows | offered a second | answered | median wait | p99 in the next step, at the target rate |
|---|---|---|---|---|
| 20M | 10,000 | 9,500; 9,700 | 0.2; 0.5 s | 44 ms |
| 2M | 20,000 | 15,100; 16,300 | 2.3; 1.5 s | 18 ms |
| 2M | 30,000 | 14,900; 16,400 | 5.0; 4.6 s | 27 ms |

A query of 0.3 ms runs to its end once its thread has a core, so the queue stands in the sockets, where no gate sees it.
Counting the sockets that had unread input made the rule act, and **was not kept**. On two cores of a busy machine that answered at least 3,500 small queries a second, 7,000 were offered. Answers fell to between 1,400 and 3,200, and still waited 0.3 to 0.5 s.
Such a refusal cost about half of an answer. Translating took 28% of the node, binding 6%, stack traces 4% and looking at the sockets 5%. It would have to come before the statement is translated.

## Refusing before any work

At full size, three times the most load [left 71% of the answers](portal-at-full-size-2.md), and refusals for 20 s. Three causes were found, the first two by reading and the last from a log of a pool's state.

| cause | change | in the simulation of a pool, without it and with it |
|---|---|---|
| Each node let in 96 queries, and owners cut their queues to 32. So most refusals came after translating, binding and forwarding. | While a fifth is refused that late, fewer are let in, down to 32. The rest are refused before they are translated. | 50% and 97% of the answers at three times the load, if a late refusal costs a fifth of an answer and an early one nothing |
| Four refusals for each query hardly drained the client's queue, and after ten seconds of that the node gave up. | Twelve, and it gives up only if six are needed. | 72% and over 90% at six times the load |
| A pool counted as full after ten windows on end with seven eighths busy. One whose client was ten seconds behind had 71 to 115 of 120 busy, and was never noticed. | Three quarters will do if the peak reaches the top, a dip takes back one window, and queries count from their translation. | A longest wait of 16 s, and of under 0.2 s |

Two nodes shared four cores with the store, the source and the clients, at 5M rows, and could answer about 900 queries a second. Each row is one run on a busy machine, with 40 s of overload. The first two came after a restart of one node.

| changes | offered | answers a second within 10 s, in each 5 s | their worst p99 after the first 10 s | back to the usual after |
|---|---|---|---|---|
| The first | 2,400 | 919, falling to 14 | 10 s | 15 s |
| The first two | 2,400 | 444 to 1,365 | 10 s | 10 s |
| **All** | 2,700 | 600 to 1,223, and 856 on average | 1.1 s | Under 5 s |

The last also refused 2% at 600 and 11% at 900 a second, while its code was being compiled and waits passed a second. None of this has run at full size.
