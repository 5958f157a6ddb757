# An idle mirror's requests

## The problem

A mirror that nobody writes to or reads sent the store 78 to 87 requests a second. The target was under 10, with no loss of freshness
and no weaker leases, revocations or takeovers. **It is missed: 38 to 46 remain.**

## Who asked

Requests a second over 40 s, from `tidewater_client_store_request_duration_seconds_count`, on one store node, two apply nodes and two query nodes.
A build that logged each request's key and caller gave the last column. These are single runs on three shared cores. Prices are S3's: $0.40 a million GETs, and $5 for PUTs and LISTs.

| role | built-in source | after | PostgreSQL | after | mostly |
|---|---|---|---|---|---|
| Each query node | 27.0 | 8.3 | 27.8 | 8.9 | The metalog every 40 ms, the version log every 250 ms, and two LISTs a second for users and views |
| Capture | 8.2 | 5.6 | 13.0 | 10.7 | Its heartbeats, and following the version log to count pending rows |
| Leading apply node | 10.7 | 10.8 | 12.4 | 12.4 | Its heartbeats, and following the metalog |
| Standby | 5.0 | 4.6 | 6.0 | 4.7 | Following the version log, and listing jobs |
| **All** | **77.8** | **37.6** | **87.0** | **45.6** | |
| Of those, PUTs and LISTs | 8.0 | 6.0 | 10.1 | 7.3 | |
| Dollars a month | 178 | 112 | 214 | 135 | |

We had taken the GETs for the cost. They were nine tenths of the requests, and two fifths of the bill.

## What changed

| change | saves, a second |
|---|---|
| A query node **dozes** after 30 s with no read and no changed row. It polls the metalog every 400 ms, without asking for the slot after, and the version log every 2 s. | 18 GETs on each node |
| While it also has no connection, it leaves out every other look at the users. | 0.8 LISTs on each node |
| Capture does not follow apply while no row is pending. | 2.5 GETs |
| A standby lists jobs every 10 s once the tables have not changed for a minute. | 0.4 to 1.2 LISTs |

The read that wakes a node first looks at the store itself, and the first use of a user's rights makes up for a look that was left out. So a client pays
two requests' time once, and sees nothing older. After 33 s of idleness, a commit was visible in 0.79 to 0.84 s before and 0.67 to 1.01 s after (six tries each), and
the first read took 8 to 15 ms before and 11 to 128 ms after.

Polling every 600 ms saved two more requests, but with PostgreSQL 2% of the samples of `tidewater_lag_seconds` passed 2 s. At 400 ms none of 720 did.

## What stands in the way

An entry costs its writer five requests: three GETs that notice a restored bucket or a store that ignores conditions, the PUT, and a look at the floor.
Each log has a heartbeat a second, so the writers alone make 10. With PostgreSQL they make 15, since each tick is a commit, and a second entry tells readers to serve it. Every follower then reads every entry.

| option | why not |
|---|---|
| Slower heartbeats in the metalog | `tidewater.max_staleness` is [proved](max-staleness.md) by them, so small values would fail. |
| Slower ones in the version log | A standby takes over after three that are missed. |
| Serving a tick in its own entry | Proofs trail by an entry, so they would be 0.7 s older. |
| No checks before a heartbeat | A heartbeat could overwrite a rival's commit on a store that ignores conditions. |
| Fewer looks at the users | They date an outage of the store, which decides whether grants stay trusted. |

Under 10 needs both heartbeats off the store: apply nodes that call each other, and capture vouching for a position to the query nodes directly. That is a new protocol for two promises, and was not tried.
