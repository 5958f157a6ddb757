# Senders that take turns beside an open transaction: built, and taken back

**Problem.** At 450,000 rows a second, a transaction that stays open for 40 s makes every table 12 to 15 s stale, against an aim of 5. Only [one stream](sparing-the-primary.md#an-open-transaction) reads no log twice.

All figures are single runs on PostgreSQL 18 and 32 cores.

## The limit of one sender

A client that only counted read 1.6M narrow rows, at a load of 15.

| reader | receive buffer | rows/s | sender's user and system µs a row |
|---|---|---|---|
| Never pauses | The kernel's | 121,000 | 1.7 and 6.4 |
| **Pauses 50 ms once it has caught up**, twice | The kernel's | 326,000 and 300,000 | 1.7 and 1.5 |
| Stays 50 ms behind | The kernel's | 303,000 | 1.8 and 1.4 |
| Stays 15 to 50 ms behind, five runs | 128 to 512 kB | 298,000 to 376,000 | At best 1.4 and 1.2 |

None reaches 450,000, and small buffers have [stalled](postgres-copies.md#the-stalled-stream) before.

## Turns

Commit 68fe8f55 starts up to three more senders from copies of the slot, each at a place that the stream has yet to reach. They pass over the old log ahead of time. Its test passed on 15 and 18.

| build | load | commits/s | worst staleness |
|---|---|---|---|
| Without (cb22fb08) | 9 | 4,482 | 14.6 s |
| With | 163 | 4,083 | 17.1 s |
| With | 55 | 4,505 | 18.4 s |
| With, on a slower machine | 10 | 3,897 | 28.4 s |

The loads differ, but `pg_stat_replication` showed why it cannot work. We had expected a sender to pass over log seven times as fast as it sends, since a slot's advance takes 0.23 µs a row. It passed over about 130 MB a second and sent about 50, while the log grew by 85. So successors never got ahead. The likely cause is that a sender polls its socket after each record; we did not profile that. Commit 587537a4 takes it back.

## The guard's floor

The backend's CPU for each insert, in a procedure that commits every 24, as the median of 31 alternating rounds at a load of 70:

| trigger | µs |
|---|---|
| None | 4.86 |
| **As the guard** | 6.30 |
| Without `SECURITY DEFINER` | 6.16 |
| Also without the test of `max_slot_wal_keep_size` | 5.93 |
| An empty PL/pgSQL function | 5.82 |

Two thirds of the cost is that of any such trigger, and most of the rest keeps a promise, so nothing changed. With pgbench, transactions of 24 statements kept 0.86 of their rate without the guard on each of two machines, against an aim of 0.9. One-row updates met it.

Other forms gained too little to build. One pgbench client drew among them for 10 s, at a load of 250. These are the medians of about 1,600 transactions each.

| trigger | µs added to an insert | share of the rate |
|---|---|---|
| **As the guard** | 2.0 | 0.89 |
| Returning `NULL` | 2.6 | 0.86 |
| Without `SECURITY DEFINER` | 1.8 | 0.89 |
| Also without the test of `max_slot_wal_keep_size` | 1.5 | 0.91 |
| The test as a PL/pgSQL function in `WHEN` | 3.1 | 0.83 |
| `WHEN (false)` | 1.6 | 0.90 |
| An empty function | 1.2 | 0.93 |

On a quiet Zen 3 machine the unchanged guard kept 0.94 of the rate without it, and 0.88 of that without a mirror, in one run. **So it meets the aim on some machines only.**
