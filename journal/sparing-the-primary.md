# Sparing the primary and the other tables

Four costs were left after [holds](one-table-at-a-time.md). All figures are single runs on PostgreSQL 18, on a 32-core machine that other work kept at the stated load.

## An open transaction

No slot can restart after the first write of an open transaction, so each new reading decodes all log since. Only a sender that stays connected is immune, and four fifths of its time went into sending one packet for each row. A client that only counted read 1M narrow rows, at a load of 13:

| pause when the socket is empty | receive buffer | rows/s | sender's user and system CPU |
|---|---|---|---|
| None | The kernel's | 122,000 | 1.7 and 6.4 s |
| **50 ms** | The kernel's | 361,000 | 1.5 and 1.3 s |
| 100 ms | The kernel's | 321,000 | 1.7 and 1.4 s |
| 200 ms | The kernel's | 216,000 | 1.5 and 1.4 s |
| 50 ms | 256 kB | 314,000 | 1.7 and 1.5 s |

Pauses of 1 and 5 ms gained nothing, which had earlier led us to the small buffer that [stalled](postgres-copies.md#the-stalled-stream). Under TLS a socket cannot say whether it is empty, so `Gathering` goes by the time at which each message was sent. Only loopback without TLS was measured.

At 450,000 rows a second, beside a transaction that was open for 40 s, staleness fell from 17.5 s (load 40) to 11.8 s (load 28). **The aim of 5 s is not met at that rate**, which is past what one sender brings here. We only reasoned about the other ways:

| way | why not |
|---|---|
| Stretches that read the log again | Each costs more the older the transaction is. |
| Senders that take turns, each started ahead of its time | It hides that cost, but takes more senders as the transaction ages. |
| Senders split by a row filter | A filter keeps the application from altering its column. |

## Values that an update leaves out

The mirror reads a row group for each key, so 50 updates a second amounted to a scan of the table, and closed it.

| way | verdict |
|---|---|
| A mark for "unchanged" in the stored format | It touches apply, every scan, the feed and Iceberg. |
| All rows on capture's disk | It fails past the disk's size and after each failover. |
| Read the source at a snapshot a few seconds old | The simplest proof. But a standing snapshot delays the pruning of hot rows in the whole database, and none is old enough after a restart. |
| **Read the source as it is, and prove from the log that the value has not changed** | Chosen. It keeps no state, so it serves live, held and copying tables alike. |

An update whose value is replaced or deleted before capture has read it still needs the mirror, and so does a streamed transaction.

## The guard

The backend's CPU for each insert, in pipelined transactions of 24, as the median of 25 alternating rounds at a load of 150:

| trigger | µs |
|---|---|
| None | 9.2 |
| Reads the slot, as before | 22.9 |
| Compares the end of the log with a constant, in its `WHEN` | 13.2 |
| The same through a function in its `WHEN` | 12.4 |
| The same in its body, with a fixed search path | 12.3 |
| **The same in its body, with every name qualified** | 11.1 |

PostgreSQL parses a `WHEN` for each statement. What is left is the cost of calling any PL/pgSQL trigger, and only a trigger works while Tidewater is down. Capture moves the constant, which lies at most half way to the bound. A setting of the session could have held it, but any role can change one. No table's trigger changes, so an upgrade locks no table.

A later round measured the CPU that each form adds to an insert of 11 µs, as the median of 61 alternating rounds:

| trigger | 18 | 18, as another role | 15 | 15, as another role |
|---|---|---|---|---|
| As above | 3.2 | 3.4 | 3.4 | 5.1 |
| `STABLE`, so that it takes no snapshot | 3.2 | 3.5 | 3.4 | 4.9 |
| **Also reads `max_slot_wal_keep_size` only after a reload** | 2.6 | 2.5 | 2.4 | 4.6 |
| Also without `SECURITY DEFINER` | 2.4 | 2.4 | 2.4 | 3.1 |
| An empty function | 1.9 | 1.8 | 2.3 | 2.1 |

`STABLE` gains nothing in one session. We kept it because a snapshot costs more beside many writers, which we did not measure. The form that was built also compares the server's start, since a promoted standby may have loaded other settings earlier.

Without `SECURITY DEFINER`, a `REVOKE … FROM PUBLIC` across all schemas would fail every write of the application. A trigger that is disabled while the mirror is near needs someone to enable it while Tidewater is down. So the floor is an empty function, which alone costs transactions of 24 statements about a tenth. With pgbench on 8 cores of an EPYC, they kept 0.83 of their rate before, and 0.89 and at least 0.9 in two runs after. **The aim of 0.9 is not reliably met.** One-row updates meet it.

## Ten thousand tables

Each has 100 rows, and shares its name with 999 in other schemas.

| state | `up` | load |
|---|---|---|
| Before | 1,040 tables after 6.5 minutes | 13 at the start |
| Generic plans without sequential scans on capture's connections, tripwires, patches of the catalog, 64 tiny tables in hand | 215 s | 190 |
| And a table's row in the publication found by its own index | 127 s | 25 to 55 |

The changes of the middle row were not measured apart, except the plans: 7.1 against 2.0 ms to prepare and outline a table. Afterwards a commit showed in 0.8 to 1.1 s, and 0.9 to 1.2 s just after DDL, through the S3 stand-in.

Statistics counters would also tell that the catalog has changed, but seconds late, and a commit must not pass unseen DDL. A plan is discarded with that DDL's commit.

These still grow with the number of tables:

- A look after DDL or a vacuum reads `pg_class`, and the definitions of a 31st of the tables for each wire.
- A commit with DDL copies the catalog's references in memory. While 10,000 tables were being prepared, one to a commit, copies ran at 50 tables a second, and at 300 afterwards.
- The polls of facts took about a seventh of a core on the idle primary.

## Not built

Dropping a large partition still holds its table. To keep it open, scans would have to hide that range until its rows are deleted. Copies and the audit still run on the primary.

## An independent try

A tester (a model) read these changes and the stricter [exclusions](allow-list.md), and ran clusters on PostgreSQL 15 and 18. These held:

- 8,600 transactions of four writers on large values, with savepoints, swapped keys, `VACUUM FULL` and three kills. Both tables were right, as were 21,000 entries of their feeds, and 35 types of keys.
- 600 tables and 300 partitions under 1,100 concurrent DDL commands and five kills lost no row.
- The bound while Tidewater was down, for a role with its own search path, operators and temporary tables. An upgrade from the last release delayed no write by more than 39 ms.
- Lock-outs by `NOLOGIN`, `VALID UNTIL` and `CONNECT`.

| fault | now |
|---|---|
| DDL on a table after an unseen attach published the partition's withheld column, for good. | It also judges the partitions whose entries differ from the table's. |
| An ordinary attach and insert while the record was being made withheld the table, for good. | That partition is recorded the next time. |
| 99 updates under a `citext` key made the source read 52M rows. | Such a table's values come from the mirror. |
| An event trigger that forbids DDL stopped capture once it moved the guard's constant. | The constant stays where it is. |
| Before `pg_class` was analyzed, a look took 770 ms on PostgreSQL 15. | It no longer scans the catalog for each table. |

Such an event trigger also stopped capture after a `TRUNCATE`, and kept it from starting. Capture now writes its state under `session_replication_role = replica`, if its role may set that. Patches were not tried under a takeover or a restore.
