# The portal on many nodes

## Questions for more machines

**1. What sets the commit p99 when the source has three machines?** It was 102 to 313 ms at full size, with stalls that nobody traced. On 32 cores three source nodes share one disk and no network,
and compete with the mirror for cores, so a run there cannot tell. The smallest cluster that can: three source machines, one for the writers, one each for apply and queries, and three small ones for the store.

The answer is the leader's host. Two runs at `fd1793e7`, on 50M rows with 5 analysts, logged each machine's stolen time, its longest hiccup, its retransmissions and its pauses, each second.

| the leader's 8 cores, over tens of seconds | commits a second, of 25,000 offered |
|---|---|
| Under 0.1 stolen | 26,000 to 37,000, while a queue was worked off |
| 0.3 to 0.7 | 21,000 to 26,000 |
| 1.5 to 3.6 | 10,000 to 19,000 |
| The second run, with 0.8 to 1.7 throughout | about 19,000 |

The followers used 1.5 to 3.7 cores, and the writers 2 to 3. No hiccup passed 30 ms and hardly a packet was sent twice. Log entries took up to 135 ms, and the collector's pauses up to 70, once the first seconds were over.
So the leader needs 5.8 cores at the peak, cannot use the last 1.2, and falls behind as soon as its host takes half of one. Its profile is flat: statements 28%, storing rows 14%, sockets 12%, compressing the log 7%.
Nothing was changed. A leader could hand over when its time is stolen, but a change of leader itself costs a minute of queue at the peak.

**2. Does a tenth build its runs and serve the portal at the peak, and what do more query nodes add?** On 32 cores, 100M rows, the peak and 3,000 queries a second already took 23 cores, and the source fell behind.
A tenth with its runs needs 200 to 300 GB of disk, and that machine has 80. The smallest cluster: three source machines, one for the writers, a driver of 4 cores, four each for apply and queries, and 18 small ones for the store.
Four more query nodes join only for the last part of the question.
