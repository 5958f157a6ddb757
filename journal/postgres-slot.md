# Reading a PostgreSQL slot fast

## The problem

The aim was twice Debezium's rate, and 600,000 rows/s. Both read the slot over the replication protocol, and the design's prototype had
found its sender stuck at 140,000 rows/s. All figures here are single runs on PostgreSQL 18 over loopback, on a 32-core machine that other
work kept at a load of 40 to 150. Compare them with each other, not with a quiet machine.

## Where the sender's time goes

A throw-away client read the same 1.5M rows of Kestrel's traffic in each way, and only counted them.

| way | rows/s | sender's user CPU | its system CPU |
|---|---|---|---|
| Stream, text | 160,000 | 3.1 s | 5.7 s |
| Stream, binary | 156,000 | 3.0 s | 6.1 s |
| Stream, the client pausing 1 ms before each read | 165,000 | 3.3 s | 5.7 s |
| The same with 5 ms | 104,000 | 3.0 s | 1.7 s |
| A 64 KB receive buffer and 1 ms | 181,000 | 2.7 s | 5.6 s |
| A 16 KB receive buffer and 0.2 ms | 260,000 | 2.9 s | 2.8 s |
| `pg_logical_slot_peek_binary_changes` through `COPY`, text | 511,000 | 2.3 s | 0.6 s |
| The same, binary | 532,000 | 2.3 s | 0.5 s |

Two thirds of the stream's cost is the kernel sending one packet for each row. We expected binary values to spare the sender much formatting; they do not. They
stay only because the client parses less, which was not measured. A nearly closed receive window makes the kernel merge rows, but it would throttle any link with latency.

## The choice

The stream while the mirror keeps up, since it brings each commit at once. Past `source.catch_up_backlog`, three connections each copy the slot, skip to a
stretch of the log, and peek at it. The results wait on the server and are read in order, so capture's memory does not grow. The stream alone is commit 28ff3d4.

### The other ways, built

Commit c77a848 has the client (`bench/slots`). It read 1.9M rows of Kestrel's traffic at a load of 40 to 70. CPU is PostgreSQL's, summed over its processes.

| way | rows/s | user CPU | system CPU |
|---|---|---|---|
| Stream, text | 117,000 | 4.0 s | 12.0 s |
| Stream, binary | 104,000 | 4.0 s | 14.1 s |
| Paced stream, text | 256,000 | 4.4 s | 3.1 s |
| **Paced stream, binary** | 273,000 | 3.9 s | 3.0 s |
| Three streams, split by table | 136,000 | 7.1 s | 13.7 s |
| The same, paced | 255,000 | 7.4 s | 7.0 s |
| Three paced streams, split by a row filter on the key | 309,000 | 7.3 s | 9.9 s |
| One peek, text | 513,000 | 2.7 s | 1.0 s |
| One peek, binary | 520,000 (370,000 as the first reading) | 2.5 s | 1.1 s |
| Three peeks, split by table | 578,000 | 3.8 s | 1.2 s |
| Three peeks, split by row filter | 913,000 | 4.6 s | 1.2 s |

Split streams gain almost nothing for twice the CPU, since each still decodes the whole log. Peeks split by key are about as fast as stretches (below). But they need publications that were there before the backlog, an integer key, and
every transaction merged again, so stretches stay.

We had dismissed a small receive window because it would throttle a link with latency. It was then used on loopback only, until it proved to [stall the stream](postgres-copies.md#the-stalled-stream). It takes both a small window and a pause. On narrow rows, against 136,000 to 193,000 rows/s
with neither: a 1 ms pause alone gave 192,000; 16 KB with 0.2 ms, 179,000; 16 KB with 1 ms, 381,000; 32 KB with 2 ms, which we kept, 388,000. A remote link and a Unix socket were not measured.

`REPLICA IDENTITY FULL`, on an update of 400,000 narrow rows, twice each: 117 and 129 MB of log against 98, 56 MB of messages against 29, and 1.3 and 1.7 s to peek against 0.4. It stayed through 0.2.0, for the reasons in [postgres-copy-and-ddl.md](postgres-copy-and-ddl.md), and [has since gone](postgres-copies.md) from tables with a key.

### One stretch finder for all stretches

Timing each step showed that a connection spent about 40% of its time skipping the other connections' stretches, twice each, since one pass moves the restart point only one step. Now one slot skips ahead and the others copy it.
Each skipping for itself is commit c77a848. Both read 4.9M rows in 2.5 GB of log, only counting, at a load of about 70.

| | seconds, three runs | PostgreSQL's CPU |
|---|---|---|
| Each skips for itself | 8.8, 8.1, 8.9 | 18.1, 18.4, 17.2 s |
| One stretch finder | 8.3, 5.4, 4.7 | 13.3, 12.4, 12.1 s |

The first run of each had a cold JVM, and the third had stretches of 384 MB. From end to end at that load the stretch finder was no faster: 20.1 and 19.5 s against 16.3 and 18.3 s. We kept it for the database's CPU.

### Against Debezium

`scripts/bench-postgres` drains one backlog with both. Tidewater is timed from starting its process until the last row is in the target tables; Debezium 3.7.1 from its first row
to its last, only counting. Both read tables that have `REPLICA IDENTITY FULL`.

| rows | load | Tidewater | Debezium | ratio | PostgreSQL's CPU for each |
|---|---|---|---|---|---|
| 4.8M | 70 to 150 | 218,000 rows/s | 63,000 | 3.5 | not taken |
| 5.5M | 40 to 100 | 228,000 | 57,000 | 4.0 | 19.5 s and 19.3 s |
| 7.0M | 65 to 95 | 407,000 | 70,000 | 5.8 | 32.1 s and 26.5 s |

Those three are of version 0.1.0. Later runs, with the stretch finder unless stated:

| rows | load | Tidewater | Debezium | ratio | PostgreSQL's CPU for each |
|---|---|---|---|---|---|
| 4.8M | 20 to 35 | 430,000 | 79,000 | 5.5 | 17.1 s and 18.3 s |
| 3.3M, PostgreSQL 15 | 37 to 75 | 315,000 | 88,000 | 3.6 | 16.5 s and 11.4 s |

Our first try on a quiet machine gave no figure. Six runs, three of each version, were given 220 s for `scripts/bench-postgres 40`, which was too little: each had drained and verified its mirror, and was stopped before
Debezium's count, on which the printed rates depend.

On PostgreSQL 18 the script flatters the catch-up: its traffic runs through another mirror, which logs a restart point each second. With capture down, or on 15, there is one only every 15 s.

On a quiet machine, `scripts/bench-postgres 20` drained 3.3M rows from PostgreSQL 18, alternately:

| commit | Tidewater, thousand rows/s | Debezium | PostgreSQL's CPU-s for Tidewater | first copy of 2.1M rows, million rows/s |
|---|---|---|---|---|
| `94abb5e` | 239, 244, 246 | 52, 49, 56 | 16.8, 15.7, 15.7 | 0.73, 0.77, 0.69 |
| `6fdcc1b` | 306, 285, 298 | 57, 48, 54 | 14.1, 13.6, 13.3 | 0.99, 0.99, 0.94 |

Debezium is bound by its one source thread, and reached 156,000 rows/s in the design's prototype on a quieter machine, so the ratio may be smaller there.

600,000 rows/s from end to end was not reached, and backlogs this small are mostly fixed costs. In a drain of 3.3M rows that took 16 s, starting the JVM took 5 s, the first stretch 2.5 s, and
apply's last rounds 4.5 s. In between, rows reached the metalog at 800,000 a second.

The first run stalled for 6 s on 60 `CREATE TABLE`s, because each commit waited for the catalog to be stored. It is now stored only when an entry names it.

### One pass of the stretch finder

On 17.1M rows in 8.7 GB of log, capture's threads were mostly idle, and PostgreSQL used 56 s of CPU. For each GB, a peek took 2.5 s and a pass of `pg_replication_slot_advance` 0.53 s. The stretch finder made
two passes, each from a restart point about one stretch back, so it was the bottleneck. Its first pass served only to confirm a place. A replication connection can confirm one without reading anything, so
the stretch finder and the mirror's own slot now do that, and stretches grow to 512 MB.

| backlog, in seconds to the target tables | before (5293832) | after |
|---|---|---|
| 17.1M rows, 18, on 12 shared cores | 25.4, with a profiler on | 15.5 with the stretch finder's change alone, and 15.8 |
| 16.0M rows, 15, restart points 15 s apart, alternately | 63.9 while the disk was full, and 19.1 | 16.9 and 15.8 |
| 5.3M to 6.2M rows, 18, alternately on a quiet but slower machine, in thousand rows/s | 394, 370, 374 | 405, 351, 384 |

So there is no gain on the small backlog, and PostgreSQL's CPU stayed near 5 s for each million rows there and 2.8 s on 15. That run offered 25,000 commits/s in order to test the peak, but PostgreSQL took only
about 8,000 from its 1,250 writers. The mirror that followed them was staler at the median than before (3.6 to 3.8 s against 3.0 to 3.2) and no worse at p99. Most of the miss that we had recorded came from the
backlog's size: the old code also passes 600,000 rows/s on the large ones.

Following 319,000 rows/s on 15 showed two more faults. One refused connection turned catching up off until a restart. And with restart points 15 s apart, p99 staleness was 19.4 s. Creating a slot writes such a
point on any version, and doing so each second brought it to 4.7 s. Doing it only while catching up did not help, since the switch itself waited on the old restart point.

### Debezium's settings

Its rate follows the machine far more than its settings: 110,000 to 137,000 rows/s on one, and 67,000 on the other, where the earlier settings gave 48,000 to 57,000 on another day. Its one source thread is busy
building records and converting timestamps. With `poll.dispatch.interval.ms` at its default of 0, the engine's polling thread used as much CPU again. Setting 20 ms, with statistics and headers off and a heap touched
in advance, gave 127,000 against 109,000 in single runs side by side. Larger batches, paced sockets, decimals as doubles and one processing thread gained nothing beyond the noise. We did not run it without
`REPLICA IDENTITY FULL`, which Tidewater's own reading also pays for.

## Large transactions

At first they were read only after their commit, moving to the faster reader halfway. Later commits waited all that time. Now PostgreSQL streams them while they are open. Other commits' worst staleness around 5M rows, by `scripts/bench-postgres-giant`:

| | insert, open 6 to 7 s | update, open 12 to 15 s |
|---|---|---|
| Read after the commit (94abb5e), one run | 17.9 s | 30.8 s |
| Streamed, two runs | 10.1 and 9.0 s | 7.6 and 7.2 s |

What remains is the sender: about 300,000 of these rows a second, against an insert that writes 700,000. So the delay still grows with a transaction that is written this fast, and the split streams above would not cure it.

PostgreSQL's own subscriber spools a streamed transaction and applies it at the commit, which would again make later commits wait for every row. Instead `ExpectedTables` passes rows to capture's chunks at once, under the tables that it expects the transaction's DDL
to produce. The commit runs the DDL through the real catalog and compares. A wrong forecast costs a second reading, never a wrong row. Only what cannot be forecast is spooled. Rollbacks to savepoints were followed too, until they proved to [make PostgreSQL skip rows](bugs/stream-skips-rows-after-a-rollback.md).

Streaming had four traps, on both 15.18 and 18.6:

- **PostgreSQL can omit the abort of a subtransaction.** If it had spilled the subtransaction's changes to disk, as after a restart of capture, it streams them and never takes them back: 20,000 rolled-back rows would have been mirrored. So each commit asks
  `pg_xact_status` about the subtransactions that it kept.
- A streamed logical message carries the top transaction's id, so a rollback cannot tell whose DDL notice it was. Notices now name their subtransaction. One that does not, from the functions of 0.1.0, means a second reading.
- After a `TRUNCATE` is rolled back to a savepoint, the streaming sender fails with "could not map filenumber", though it decodes the same log whole. The random test found it. We then read unstreamed, and trust no stream after any DDL is rolled back.
- An empty transaction is skipped when sent whole, but its commit is sent if it was streamed. Published as the last commit, it would be missing on resume, and look like a lost history. It is not published. This one came from reasoning, not from a failure.

`kill -9` of capture inside a savepoint of a 1.5M-row transaction, and of PostgreSQL with one more open, left the mirror equal to the source on both versions, with a 512 MB heap.

## A second capture node

The slot's `active` flag was the only exclusion, and it is clear during a catch-up. A second node that had read an older head found the slot confirmed past it, took it for moved, and dropped it before fencing anyone. `SecondNodeTest` reproduced that.
An advisory lock now admits one node. That is not enough alone, since the head may have been read before the last holder's final entries, so it is read again before a slot is replaced.

## The copy and the guard

A table of 8.1M rows was copied in about 3 s over four connections, at load 45. In the script's runs, 61 tables with 3.6M rows took 4.5 s from a cold JVM, and with 4.5M rows 4.2 s.

The guard's trigger reads the slot's state for each statement. One pgbench client with two writes a transaction took 0.35 ms with it, and 0.19 and 0.24 ms without.
