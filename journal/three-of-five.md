# A round needs three of five

## The problem

A [round](agreement.md) needed every one of up to three members. So one slow member held up every read in the cluster, and members that died together needed an operator.

## The options

| option | verdict |
|---|---|
| A majority at every size | Of three nodes, one could no longer go on after two had died together. It cannot know that they are not serving by themselves. |
| All members, or a majority and then a look at the store (only reasoned) | It would hide a lossy one of three behind a GET. But no member would then know every read, and 0.4.0 relies on that. |
| Four of five (only reasoned) | It outlives three deaths, but two cost every read half a second. |
| **Three members, or all if there are no more** | Up to three nodes behave as before, so 0.4.0 can be among them. Four or five are a majority. Any two may die, at every size from three. |

The price is paid from five nodes on. Any three members that die together stop reads, where before it had to be three particular ones. And after a power cut three must return, not one.

A change is still written to the store first, unknown to the members. So a second removal could leave three uninformed members a quorum of their own. Raft would refuse any change until the last is committed, and remove one at a time.
That would strand two survivors of four. Here a membership lists whom it has dropped, and one inequality (`Membership.mayLose`) covers removals, chains of them, and proven deaths.
The special cases for one and two nodes stay, since they are what keeps the default cluster available.

## What it costs

`ReadOrderBenchmark`, eight nodes in one process at 9,800 reads a second, once each at a load of 100 on 32 cores. The cores include the readers. The machine could add no delay to its loopback, so rounds were more frequent than at 2 ms.

| design | median | p99 | cores for all eight |
|---|---|---|---|
| All of three | 1.4 ms | 42 ms | 2.21 |
| Three of five, calling all | 2.1 ms | 34 ms | 2.61 |
| **Three of five, calling the quickest, and all at each pulse** | 1.2 ms | 26 ms | 2.49 |

The other two are one-line changes, to `Membership.SEATS` and to `callsAll` in `Agreement`. [Slow nodes](slow-nodes.md) has the figures under faults.

## Checks

The whole mirror's simulation seldom meets three faults within one change. So two more run agreement alone. `AgreementSimulation` has timers, a faulty store and a demand for recovery.
`TurnTaking` has no fairness at all. They passed 20,000 and 60,000 seeds, with 30 million reads and 1.6 million memberships.

| rule broken | failures in 300 timed seeds | in 3,000 of turns |
|---|---|---|
| Two replies end a round. | 190 | 2,362 |
| The least mark is the floor. | 170 | 779 |
| Only one member may have missed a read. | 20 | 90 |
| The floor ignores the outgoing. | 0 | 3 |
| Three may be removed. | 67 | 1,516 |
| Nobody is outgoing. | 1 | 10 |
| A membership is established at once. | 1 | 7 |
| Those who outlive three deaths do not read the heads. | 0 | 2 |
| One death ends any membership. | 0 | 3 |
| A reply under another membership counts. | 13 | 60 |
| A slot is recorded if some replies have it. | 2 | 8 |
| A successor proves a death only to itself. | 26 | 0 |
| One round establishes a membership. | 0 | 0 |
| A death ends three members though two are outgoing. | 0 | 0 |
| A node joins while some are outgoing. | 0 | 0 |

The last three also survived 60,000 seeds of turns, so `AgreementTest` forces each. Four real nodes were upgraded from 0.4.0 under traffic, and none of 188,000 reads went back. The fourth took its seat once capture wrote format 4.
