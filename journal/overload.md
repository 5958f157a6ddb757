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
