# Staleness without clocks

`tidewater.max_staleness` compared the source's time in an entry with the query node's clock. With a query node's clock 5 minutes behind, chaos got data 6 s old under a limit of 4 s,
and the checker had to excuse reads near a wrong clock.

| option | why not |
|---|---|
| Estimate the offset between the clocks from entries as they arrive | An entry that lands late looks just like a clock that is behind, and the source's clock can jump between two entries. |
| Ask the source | Query nodes would depend on more than the store, and the simulation could not check it. |
| Count only heartbeats, which already follow a quorum check | There are none under traffic. |

We chose cause and effect. A query node notes, by its own clock, when it asked for a slot and found it absent. After creating that slot, capture asks the source for its newest position: the built-in
source with a quorum check, PostgreSQL just before its next tick. A later entry carries the pair. That position so holds every commit acknowledged before the node asked.

The proof trails by an entry or two, about 2 s when idle. So a read that the clocks call fresh waits up to 5 s for it, which also covers a node that has just started. The clocks decide only whether to wait.
A node cannot prove the age of a position from before its start, so there `applied` fails such reads until apply has moved once.

A new field would have stopped 0.1.0's nodes in a rolling upgrade. The pair is a note in the entry's list of object names, which they read and never look at.
