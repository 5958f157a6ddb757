# The portal at full size, on pages

## The questions

One machine cannot answer these, since [the model](where-the-time-goes.md#what-the-model-does-not-show) has a 37th of the commits, no large tenants and no network.

1. **On 102 cores, with a twentieth of the rows:** do three source machines take 25,000 commits a second, and if not, what stops them? What does it cost a query node to follow all of them? Do `up` and `bench` work across machines?
2. **At full size:** how long do the first indexes and the warming take? At which load do tenants miss the gate, beside the peak's writes, analysts and the largest tenants, and what do they then wait for?

## A twentieth, on 102 cores

`kestrel:1B:7` on 23 virtual AMD EPYC machines (family 25): three each for the source and for queries, two each for apply and the load, and 13 for the store. Hosts took a quarter of the query nodes' cores, and up to 65% of one's.
An idle `SELECT 1` took 6 ms on the best of them and 18 on the worst. Each row is one run, at 25,000 offered commits a second. Times are in ms.

| build | tenants' queries a second, and analyses | p50, p99 | the slowest 1% waited for |
|---|---|---|---|
| `552e036d` | 375, and 2 | 50, 232 | an owner 42%, their position 34% |
| | 2,000, and 2 | **18% failed** | the store 64%. One node's fetches stalled, and the others' connections filled up waiting for it. |
| `657e5fb3`, with one scheduler | 1,000, and none | 27, 128 | their position 49%, an owner 47% |
| | 3,750, and none | 32, 191 | an owner 51%, their position 38% |

It showed what the model hides. Following all commits took a fifth of each node's samples, for the tail and for masks. Shapes took another tenth, and 1.4 GB, for 69 answers. Each node fetched 45 to 80 MB/s with all its pages in place.
And a wait that timed out filled in a stack trace, which was 5% of a node.

**The source** took 26,400 commits a second at most, with 5% stolen and a follower capturing, and 20,400 once its hosts took 13%. So its machines must be chosen. Its leader's profile is flat.
From a cold start it took 3,700, 9,300 and 13,200 a second in its first three spells of 5 s, and the queue of 15 s that this left never went. The benchmark's commits now rise over the first half of the warm-up, as its queries do.
That halves the rows of those 30 s, and hides how a cold source meets the peak, which `bench failure` still shows.
