# Slow nodes, restarts and DDL

The target is a p99 of 250 ms for the clients of other nodes, and 2 s for a failed node's own. [An earlier run](one-machine-fails.md) missed it for a slow disk, a lossy link and a cut.
All figures here are single runs of real processes on one machine of 32 cores, which other work kept at a load of 50 to 180.

## How a node knows that it is slow

| option | verdict |
|---|---|
| Its queries take longer than its peers' (only reasoned) | One analyst's heavy queries would be chased from node to node. And since tenants have owners, the time is often another node's. |
| Its peers' probes are late (only reasoned) | It misses a slow disk. |
| **Symptoms that no query causes, and peers without any that agree to cover** | Chosen. The peers' consent is also what keeps a busy or cut-off cluster from shedding. |

The disk's symptom was at first a synced write alone. At a load of 180 it sent away the clients of one of six nodes that shared a disk. Now the cache's own reads or writes must be late too.
A frozen file system was noticed after 1.4 s by that first version.

Clients asked for the position 100 to 130 times a second on each node, with no balancer, moved on at an error, and gave up on silence after 4 s. Each fault hit a member for 6 s. Waits count from when a query was due.

| nodes | fault | others' p99 | own clients' p99 |
|---|---|---|---|
| 6 | none | 8 ms | 7 ms |
| 6 | two killed | 17 and 21 ms | 140 and 301 ms |
| 6 | stopped | 16 ms | 41 ms |
| 6 | stands still 95% of the time | 12 ms | 171 ms |
| 6 | loses a tenth of what it sends | 14 and 22 ms | 524 and 237 ms |
| 6 | cut off, but not from its clients | 26 ms | 1.3 s; 4.0 s while each read waited out its 5 s |
| 6 | paused | 8 and 14 ms | **4.0 s**, which only a balancer shortens |
| 3 | paused; stands still 95% | 106; 98 ms | **4.0 s**; 182 ms |
| 3 | loses a tenth | 191 ms; **492 ms** while a slow node took its seat again | 483 ms |
| 2 | stands still 95% | **561 ms** | 1.1 s |
| 2 | loses a tenth | **1.4 s** | 844 ms |

Two nodes cannot tell whose link is bad, and remove each other in turn. The store could be the third witness.

## Restarts and DDL

`tidewater bench maintenance`, five query nodes, 2M rows and 150 to 200 of the portal's queries a second. These are the p99 of each phase's worst 10 s.

| | no fault | five migrations | rolling restart | two killed, and started again |
|---|---|---|---|---|
| A node takes logins while it warms up | 46 ms | 93 ms | 2,144 ms | 2,998 ms |
| The same, at a load of 160 | 87 ms | 116 ms | 9,757 ms, 3 time-outs | 6,541 ms |
| **It refuses them while a peer serves** | 100 ms | 116 ms | 122 ms | 59 ms |

So what a restart cost was the cold node's return, not its absence. A client that names only that node now waits up to 15 s longer for it.

Shapes used to go with any DDL on their tables, and now only with a column that they read. What a statement has learnt of its runs' sizes outlives DDL too.
Each statement is still translated again, once on each node. Keeping translations would need a record of every name that analysis looked up and did not find, and the figures above leave little to gain.

## A slow store node

One process read 30 kB of 600 objects 250 times a second, through a query node's fetching code, from five store nodes with S3's latency. Each fault lasted 5 s.

| fault | p99 before | after |
|---|---|---|
| none | 107 ms | 129 ms |
| A follower is paused | 107 ms | 108 ms |
| A follower stands still 90% of the time | 133 ms | 126 ms |
| The leader is paused | 1,382 ms | 122 ms |
| The leader stands still 90% of the time | 989 ms | 202 ms |

Hedging was good enough, but every hedge asked the same leader for the name. A lookup that is 40 ms late now asks a majority of the voters (`consensus/Recall`), which stays linearizable.
Caching names would have been simpler, and wrong after a delete. Three smaller changes went with it, and gained nothing that these runs can show:
requests go to the least busy node, in the client and between store nodes, and a hedge that is answered promptly no longer makes later hedges wait longer.

On separate machines an overloaded store then got 58,600 requests for 34,000 fetches, and its voters went through 20 elections. So after a burst, hedges and such lookups are now each limited to one request in ten,
and a leader that still answers other lookups is waited for. The table is from before that. A leader that stays very slow will use up the budget.
