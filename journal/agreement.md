# Agreement among query nodes

Larger clusters have since moved to [three members of five](three-of-five.md).

## The problem

With [pins](pins.md) a read still waited for one GET: 23 ms at the median and 50 at the 99th percentile, for queries that take a few. Each node sent about 500 a second, so ten nodes
filled S3's limit for the prefix. And with the store away no read could be proven, although the promises let reads lag.

## The options

| option | a read waits for | survives | fails |
|---|---|---|---|
| Own checks, as in 0.2.0 | one GET | the loss of any other query nodes | while the store is away |
| Shared checks: one node looks for all, and the rest fall back on their own (`70560a56`) | one GET, begun after the checker got the request | the same | the same |
| **Agreement of all members** | one round trip among query nodes; none if it is alone | the store's absence, or the loss of all members but one, though not both at once | on a node that is no member and reaches none |
| Agreement of a majority (only reasoned) | the same round trip | a minority, with no store | with one of two nodes down, which is the default cluster |
| Leases (only reasoned) | nothing | | when a clock is wrong |

`ReadOrderBenchmark` runs the followers in one process, on a store with S3's GET latency and a metalog that moves four times a second. Agreement uses its real TLS connections, and shared checks none.
These are single runs of 10 s, at 100 reads a second on each node, on 32 cores that other work kept at a load of 60 or more. Trust the requests, and the times only roughly.

| design | nodes | median | p99 | store requests a second |
|---|---|---|---|---|
| Own checks | 2 | 22 ms | 42 ms | 630 |
| | 32 | 25 ms | 51 ms | 8,876 |
| Shared checks | 2 | 24 ms | 59 ms | 341 |
| | 32 | 22 ms | 49 ms | 616 |
| Agreement | 2 | 0.6 ms | 1.4 ms | 39 |
| | 32 | 4.8 ms | 436 ms | 126 |

With 400 threads offering 14,000 reads a second to each of two nodes, at a load of 160, the process carried 23,300 on 1.9 cores, the readers' own sleeping and waking included. A lone node carried 9,600 on 0.5.

Shared checks lift the ceiling, and passed 150 seeds of the simulation, but leave the wait as it was. They are no fallback for agreement either: a node that was removed must not read by the store's head,
since the members may be serving an older position. So they were removed. Own checks remain for when there are no members.

Agreement's requests still grow, by about two a second for each client. That look lets it prove `max_staleness`, and stops it from following its peers once it has lost the store.
Reads of `applied` also look at the head if the store answers, so that they stay level with the Iceberg catalog and `pause apply`. Their order does not depend on it.

On a running cluster with S3's latencies and a read every 10 ms on one node, the slowest read took 138, 163 and 152 ms when the other node was paused, 112, 96 and 142 ms when it was killed,
and 6 ms when it stopped cleanly. That was 60 to 80 ms of silence and one PUT; the silence is now 40 ms longer (see below). With the store paused for 14 s, none failed and the slowest took 21 ms.

## Choices within it

- **Entries travel with the marks.** Otherwise a node that hears of a new slot would need a GET to serve it, four times a second, and the 99th percentile would be the store's again.
- **A change is written first, and acted on afterwards.** Refusing the old membership first is easier to prove, but one slow reply during an outage of the store would stop all reads until its end.
  The price is the two steps by which a node joins.
- **A lone member does not ask the store.** So nobody can take its place without proof of its death. A process proves that by holding the dead one's folder lock, or its port under the same kernel,
  or after a reboot its folder and IP address. Only the last rests on an assumption: no two running machines have one address and block copies of one disk. Without it, a power cut of all machines would need the operator.
- **The stored format says when older releases are gone.** We first planned a register of upgraded nodes, which a node missing from the cluster's file would have escaped. But 0.2.0 cannot serve a log whose head is of format 2,
  and until then every node reads that log by its head. 500 reads on alternating nodes stayed in order through a rolling upgrade from 0.2.0.
- **Memberships are never deleted**, so they need no floor. A failure and return costs three small objects.

## What failed

The 436 ms above came from changes of membership. Pauses of the one shared heap made members look silent, each free seat went to a node to which 31 others then had to connect, and that made the next one look silent.
A seat now waits 10 s for a former member. That did not cure it: at a load of 250 the same run gave 35 and 175 ms, with 150 memberships. Four nodes on separate machines, saturated by scans, went through 416 in six minutes.
So a member is now removed after 100 to 120 ms of silence, and stays out for 5 s if two others remain. Neither run has been repeated since; three pauses then cost the other node 152, 240 and 178 ms. Overload still changes the membership, which costs waits and small objects, and has given no wrong answer.

At full size, a node that stalled in its collector still answered its peers, but its own calls hung. So it removed both healthy members, and when it then stopped altogether they answered `57P03` for a minute.
A member that has answered before and is still calling now gets 10 s. We also weighed longer patience for all, to end the churn, and left it: a round waits for the slowest member whether or not it is removed,
and 250 ms for a real failure leaves no room. The churn was a symptom of collector pauses and of scans that took every core.

An independent check on twelve machines cut the query nodes from each other, but not from the store. A removed member went on following the log, and its sessions with `read_when_cut_off` saw positions that the lone member's
next reads were behind. Such reads now stay at the last position that all members recorded. A node that has reached no member since its start has no such position, and still answers from the newest that it has.

## Checks

The simulation runs one to four query nodes, some of which take no seat. Besides pauses, kills and a faulty store, they meet one-way cuts, slow notes, clean stops, the death of all at once, twins and new machines.
It calls the operator only if no settled member can return, and demands that all nodes serve again.

| rule removed | caught by |
|---|---|
| A read serves no less than a member's mark. | Seed 0 |
| With no members, a read checks that there are still none. | Seed 2 |
| A read uses only a round that began after it arrived. | Seed 35 |
| Only a dead member's successor founds a new membership. | Seed 35 |
| A reply under another membership does not count. | Seed 70 |
| A read that moved on has its new slot recorded. | Seed 98 |
| A node settles only after a round. | Seed 133 |
| A joining member's mark is no floor. | None of 200 seeds. `AgreementTest` forces it. |
| A founder reads the heads. | The same |
| The last member stops recording before it leaves. | The same |

1,000 seeds pass with every rule in place. The seeds above are those of `99d8c2c9`. `NodeFolder`'s claim that outlasts a reboot has not met a real one.
