# One machine fails at the peak

**Question.** What does each failure cost on separate machines, and what brings back the clients of a silent query node? [The manual](one-failed-node.md) has the table, from one run of `312cb9ba` with 24 faults.

## The front

A paused or cut-off node closes no connection, so its clients waited for their own time-outs: 4.0 and 5.4 s in a run on one machine whose clients give up after 4 s.

| option | verdict |
|---|---|
| Time-outs in every client | Most BI tools set none, and a short one also ends long queries. |
| A proxy of our own that repeats the statement elsewhere | Only reasoned. It would have to carry each session's state, and be made redundant itself. |
| **HAProxy, which closes the sessions of a node that misses two checks** | Moved clients were answered after 0.6 to 1.6 s. It took out no healthy node in ten minutes. |

A cancel request comes on a connection of its own, which the balancer may give to any node. Balancing by the client's address would avoid that, but puts a whole BI server on one node. So nodes pass such requests on.

## What misses its target

| miss | cause | next |
|---|---|---|
| 4.2 s without writes when the source's leader falls silent | The writers' time-out of 2 s, probably doubled by the close of their TLS connection. | The same front before the source. |
| The source's queue | Each 4 s without writes leaves 100,000 commits, and the surplus is about 5,000 a second. The queue reached 28 s and was gone 65 s after the last of five changes of leader. | [More headroom](source-at-full-size.md). |
| A query node with a slow disk or a lossy link | It still passes its checks, so it keeps its clients. The timeline does not tell them from other nodes' clients. | Let `/health` fail when a node is much slower than its peers. |
| 613 ms beside a query node that was cut off | Not found. The fault in one direction cost 245 ms, and a pause 204. | |

We had expected the store's faults to show in the dashboards, as they did in 0.2.0 with up to 1.3 s. Maintained answers and agreement kept all seven under 200 ms.
