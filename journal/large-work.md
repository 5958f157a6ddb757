# Large work beside small queries

## The problem

[At full size](portal-at-full-size.md), large queries took half of the cores and mostly timed out. Small tenants had a p99 of 500 ms at a tenth of the target, and an overload took 25 s to pass.
Their slowest 1% "waited for an owner", which said nothing. So an owner now reports its own causes, and each statement has a bill of processor time, rows and fetched bytes on every node, also when it fails.

Reading [the scheduler](one-scheduler.md) showed why large queries all advanced together. A row was guessed at 20 ns, and a query that outlasted its guess counted as larger, so a newer one took its place.
Each helper thread counted as more work for its tenant. And a query that waited for the store left its core to the next, until all shared the link.

## The choices

Only the rows that say so were measured.

| question | chosen | the others |
|---|---|---|
| The kernel's order | Large work moves to threads with a niceness of 10 once its rows are known, with all that it fetches. | A session's thread cannot take its niceness back. `SCHED_IDLE` would starve whoever holds a lock. Yielding showed no gain earlier, and stays for middling work. |
| Room | It gets the cores that were idle in the last 250 ms but an eighth, and at least a quarter. | Niceness alone does nothing for a process in another scheduling group, such as a tunnel. |
| The order | The least work left, times the queries that its tenant has (up to eight), less a sixteenth of its age. Nodes need not agree on a clock. | Adding up a tenant's queue let a flood of slightly cheaper queries starve another tenant, in a test. |
| Estimates | What a row last cost in that form of query. | |
| What is large | 250 ms, or 62 for a share, or 64 MB fetched. | **50 ms was worse, measured:** cold runs taught high costs, tenants of rank 2,000 to 20,000 queued on one niced core behind the compiler, and p99 was 251 and 372 ms where it had been 97 and 207. |
| Refusing | Only while large queries wait for each other, by the pace of the last 2 s. A guess that no run has confirmed counts a quarter. | Refusing a lone query would turn a wrong guess into an error. |
| The link | Small statements' fetches pass the queues, and have twice the room. Only four large queries that have fetched 8 MB go on at once. | The client has 512 connections, which were never the limit. |

### Full pools

On a cold model, small queries spent 15 ms on their connections and waited 6 s for one. Slow queries held the pool, and no rule saw that: they waited for different things on different nodes, and the pool had only 35 connections.
A node now watches the pool itself. Once it is full for a second, its slow queries are cut to a quarter. If it stays full, a quarter of it carries refusals.
In a simulation an eighth was too little: a refusal holds its connection for a round trip, so 16 connections drained three times the load hardly faster than it came.

### A small query's path

A forwarded query makes two round trips, its client's and the owner's. The round that confirms its position runs beside the second. It woke six of the nodes' threads, and now four, since a sender writes its own frame while the socket surely has room.
That was not timed: this kernel cannot delay packets, and loopback hides wake-ups.

## Measured

`--model 128 --seed 7 --query-nodes 2`, with two cores each, on a shared Xeon whose load was 20 to 100. Each figure is one step of 20 s. The builds' other code differs too, so **these show no gain of any one change**.

| offered a second | before: answered, p50, p99 in ms | after |
|---|---|---|
| 235 | 238, 11, 98 | 229, 10, 72 |
| 700 | 661, 10, 97 | 678, 9, 72 |
| 1,170 | 1,196, 14, 207 | 1,152, 9, 118; in another run 173 to 376 |
| 1,950 | | 1,869, and 2% refused |
| 3,500 | 2,165 and 2,062 | |
| 7,000 | | 2,349 and 1,721; in another run 2,274 and 1,738 |
| 235 again | p99 of 166 in the first 5 s | Refusals for under 5 s, and then a p99 of 31 |

So two nodes no longer collapse, and did not before this either. "Answered" goes by when a query was due. By when they ended, 1,630 to 2,220 were answered a second under three and a half times the load.
A third of the samples then went to reading and refusing queries.

Beside 20 analyses a second, with only this change between the builds, three warm steps at 700 had a p99 of 119, 145 and 109 ms, against 377, 207 and 111. The first, colder step was **worse**, at 2,748 against 422. That was the full pool above, before its rule.

One later run shared its cores with the whole test suite, at a load of 130. It answered 1,120 a second at most, **about 550 under overload**, and took 15 s to recover. We did not find out why it fell.
A query that is refused from the queue has often planned its scans already, which may be the reason.

## At full size

The first run with all this (`236417019`) stayed level: about 9,000 answers a second ended at 20,000 offered. It was back to its usual tail 10 to 15 s after the load fell. No step passed the gate.
We sorted the log of tenants below rank 10,000 by their owners, leaving out the clients of the two worst machines.

| p50, p99 in ms, and refused | the best owner | the worst of the other six | the owner whose host took a third or more |
|---|---|---|---|
| 2,500 a second | 16, 111, none | 28, 269, none | 42, 1,176, 1% |
| 5,000 | 15, 89, none | 19, 771, 0.2% | 40, 2,440, 14% |
| 10,000 | 18, 187, 1% | 27, 614, 12% | 108, 2,527, 43% |

At 10,000 the nodes simply lack cores. About 1% of the slowest queries' time went to their position, or to an owner that was behind.

| found | changed, and not measured by itself |
|---|---|
| The slow owner's tenants left it for a second and all came back. | An owner that alone keeps a queue gives up a growing, stable share of its small tenants, and its shares of spread queries. |
| Hedges used their whole budget of 3%. | One run in 128. |
| Large work used about one of its two cores. Cached queries probably waited behind those that fetched. | Only those that have fetched much count against that limit. |
| A hundred forwarded calls each woke every 10 ms, for 3% of the samples. | They look after 25 ms, and then more seldom. |
| Most runnable sessions in a thread dump were yielding. On one core, a thread that yields each millisecond got 0.53 s of 2 beside one that does not, and 1.00 without. | Only work with 32 ms left yields, where it was 1. |

**Still open:** a small query can wait for pages that a large one began to load at its low priority. Deletes [no longer are](warming-up.md#before-it-takes-tenants).

With those changes, the model had a p99 of 81, 106 and 106 ms at 250, 720 and 1,150 a second, and refused 4% at 1,950. At 7,000 it answered 2,191 and 2,270 a second. In the first 5 s after that it refused 42 queries, and then had a p99 of 26 ms.

## A share that holds

[At full size](portal-at-full-size-2.md), 72% of analyses failed at 10,000 queries a second. The quarter of the cores that large work was promised was two threads at a niceness of 10, which the kernel gives a few percent of a core each on a full node (computed).
Shares under 62 ms waited behind all small queries instead, and a spread query fails if any one of its nodes does.

| question | chosen | the others (reasoned) |
|---|---|---|
| Who keeps its priority | Each large query's own thread, which leaves the schedule of small ones. Helpers stay niced, and start only for idle cores. | A lesser niceness gives a share that depends on how many threads are runnable. No niceness lets helpers halve a burst of small queries. |
| The bound | An eighth of the cores, by the processor time that was used. A credit adds or takes one place, so it also holds on two cores. | Whole places give a node of two cores half. |
| Which shares are large | Those of a statement with 62 ms in all, and its last step. | |
| Finding a join's keys | It gives way, and its threads count. | They had been outside every bound but niceness. |
| A kept tenant | It is spread from 32M rows for each thread that it would get. | 256M rows take one core over six seconds. Not timed. |

Two query nodes shared 4 cores of a Xeon at a load of 140, with `kestrel:130M:7`, no writes and 2 analyses a second. Only these changes differed. Each figure is one step of 25 s, in ms.

| tenants' queries a second | before: tenants' p99; analysts' p50, p90 | after |
|---|---|---|
| 1,500 | 31; 56, 261 and 84; 81, 414 | 45; 104, 398 and 56; 87, 328 |
| 2,500 | 10% refused; 219, 885 and 7% refused; 317, 1,264 | 89; 129, 620 and 107; 109, 453 |
| 3,500, which is an overload | 16% refused; 5 of 50 analyses failed | **21% refused; 9 of 50 failed** |

Without analysts, the tenants' p99 was 36 to 213 in the same steps, and once 13% were refused at 2,500. So **this cannot show whether the bound of 1.3 times holds**. Small analyses are slower on a half idle node, since they used to take any core.

At full size, with every other change up to `13499ca81`, analysts had a p50 of 174 at 2,500 a second, and 32% failed at 10,000. Shares were 11% of a full node's samples. Of those the executor had a third, masks a sixth and decoding an eighth.

### What is heaviest

Processor time on that history, scaled by the rows of each window at full size. Forms with many groups scale by less.

| form | rows at full size | core-seconds |
|---|---|---|
| Goods by the time of change | Up to 3 billion | Not scaled: see below |
| Invoices of 30 days by day | 827M | 8 to 12, and 5 to 8 measured there |
| Top customers of a day; goods of five minutes by SKU | 41M; 110M | Up to 4 |
| Invoices of a week; customers who have gone quiet | 204M; 68M | 2 to 3 |
| Revenue and lanes | 15 to 28M, twice | 0.8 to 1.5 |
| The mean query of the 100 largest tenants | 4.8M shipments | Up to 1. Joins with line items are most of it. |

Analysts and large tenants so want about 12 cores, and a full cluster gives them 8. The costliest still fail there.

- **The join by the time of change was not made cheaper.** Five minutes amend 220,000 old shipments, nearly each in a row group of its own, and their lines lie nowhere else. That is about 80,000 requests on each node.
- **Groupings of a month need totals that are kept for each file.** Their loops are already at 7 to 10 ns.
- **The largest tenants' line items still come from the store.** They are 80 GB, and the disks are full.
- A `CASE` makes a dictionary for each block, whose rows all took the slow path. Numbering its entries first took emissions by weight band from 133 to 102 ms, while its twin without a `CASE` stayed at 62.
