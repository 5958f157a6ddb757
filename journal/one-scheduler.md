# One scheduler

## The problem

On the model at 10,000 queries a second, tenants had a p99 of 187 ms while a quarter of the cores was idle, and the slowest 1% [waited for admission](where-the-time-goes.md). A run that passed 2 ms queued among large ones, whose turns lasted 10 ms or never ended.
DuckDB's quick lane had no order, and the heavy lane's scans rested by a controller of their own. Five classes refused queries, by three sets of rules. At the full size none of them stopped the collapse.

## The order

| question | chosen | the others, all by reasoning |
|---|---|---|
| How does a small query get a core? | It takes a large one's place and starts at once. The other stops at its next block. | Waiting for that block's end is only as good as the longest block, and planning a scan has taken 350 ms. |
| Between tenants | The least work left in all of a tenant's queries. It needs no clock, and no state for an idle tenant. | A share for each by past use takes a user without tenants' settings for one huge tenant, who loses to every analyst. |
| Between users | The cheapest query, and then whoever holds the fewest places. | Even shares give analysts half of the cores, and a portal at 60% would be overloaded. |
| Starving | An eighth of the places is lent, 10 ms at a time. | Ageing turns into order of arrival in an overload, just when small queries need to pass. The first version lent a quarter and at least one, which is half of a small node. |
| Lanes | They still bound memory, and no longer cores. | |

### The kernel has an order too

A forwarded query wakes about six threads. A C program passed a request through six threads, with 0.85 ms of work in all, on four cores beside threads that only computed. Each figure is one run of 2 s on a busy machine, under Linux 7.3.

| the computing threads | p90, p99 in ms beside four | beside six |
|---|---|---|
| Are left alone | 2.5, 3.7 | 3.3, 5.1 |
| **Yield each 0.5 ms** | 1.3, 1.8 | 2.0, 2.7 |
| Ask for slices of 30 ms | 1.6, 4.0 | 1.7, 4.2 |
| Are `SCHED_BATCH` | 2.2, 3.6 | 3.2, 5.4 |
| Have a niceness of 10 | 1.1, 1.9 | 0.9, 0.9 |
| Are left alone, and the others ask for slices of 0.3 ms | 1.6, 1.8 | 2.4, 2.7 |

None cost the computing threads over 4%. Niceness is best, but a thread cannot take it back, and a session's next query may be small. So large work yields once a millisecond while the node serves dashboards.
On the model, four alternating spells of 25 s **showed no gain from that**: its tail is set by other things.

## Refusals

One class knows all waiting queries, whatever they wait for. It keeps [the old findings](overload.md): time is the node's processor time, a pool's queue is cut and not timed, and refusals have a budget.
Pools are now cut as queries arrive, and not by a poll. A connection counts as a pool's with 4 small queries in 32, where it took 17: a large tenant with half of the pages switched the rules off.

## Owners

A node that is not a tenant's owner lacks its pages, so every detour costs more than the run. Hedges, avoiding a late owner and moving tenants away from a queue all fed an overload. They now stop while the asking node or most others have a queue.
An owner that is behind waits for a second, where it declined after 100 ms. An absent node keeps its buckets for a minute.

On three real machines, one node's slow store let its calls take every connection of all nodes' pools, and nothing was refused. So an owner with 32 overdue calls is passed over, or its tenants are refused. That rule has a test, and was not measured.

[Nodes for analyses](analysis-nodes.md) are gone, **without a comparison**: they need six nodes, which four cores cannot hold. Six owners had 120 GB of disk for 160 GB of pages.

## Measured

`--model 64 --seed 7`, whose node has two cores and is as busy at 20,000 as the full size's at 10,000. The machine's load was 40 to 90 on 32 virtual cores. All checked answers were right.

Each row is one run. Steps of 20 s hold so few large tenants' pages that **the two p99s cannot be told apart**, except perhaps at 30,000.

| build | p99 in ms at 10,000 | 20,000 | 30,000 | answers a second at 90,000 |
|---|---|---|---|---|
| Before | 51 | 194 | 350, and 0.2% failed | 810 |
| The first scheduler, started colder | 146 | 216 | 106 | 869 |
| The same, over 210 s at one load | | 63 to 163 | | |

A trace of each query showed what is left. Those of under 1 ms had a p99 of 13 to 55 ms, of which under 5 was for admission. The tail is pages of nine panels that each need over 4 ms, on two cores.
One other run of that build, on a busier machine, refused 2% at 20,000. The last build was run only while the machine's load was 110 to 150 and commits took seconds. It refused 7% from 10,000 on, and answered 416 a second at 30,000 and 524 at 150,000.

### Two nodes still collapsed

Two nodes shared four cores with the store, the source and the clients, so each had about one. From 10,000 on nearly all queries timed out, at 20 to 30 ms of CPU each. We had blamed hedges and waits for owners.
But scheduled work was only a tenth of a core. The code was still interpreted, over a hundred threads were translating at once, and **the compiler got 0.09 of a core**, so it stayed that way. No queue showed, and so nothing was refused.

Translation now takes a place too, and a thread that only lacks a core keeps its place. Two nodes were **not run again** after that.

### What the full size showed

With the first scheduler, 3 to 6% of small tenants' queries were refused from 2,500 a second on, while a fifth of the cores was idle. Answers fell from 6,700 to 1,000 a second under overload.

| cause, from profiles and the code | change |
|---|---|
| Analysts' parts stood in the queue all the time, each with four threads. So the pool counted as overloaded, and any burst lost small queries. | Cheap queries have a queue of their own to be judged by. A query counts once. |
| A helper thread queued again for each block, so each block cost a wake-up. | It keeps its place. |
| A thread that waited for its helpers kept its place. | A blocked thread loses it within a tick. |
| Up to a quarter of the waiting was for the schedule's lock. | Changes are queued, and one thread makes them all. |
| A lone scan was refused for waiting behind its own helpers. | Work of 100 ms or more may wait. |

None of these was measured by itself. Slow calls that are spread over all owners can still fill a pool.

### Worse on purpose

While the cluster is strained, queries leave a silent owner after 500 ms, where it took 50. A dead node's heirs fetch its pages after a minute, and not at once. A rare statement no longer has its shape on just one node.
