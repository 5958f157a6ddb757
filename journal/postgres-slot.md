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

Splitting tables or keys over several permanent slots was not built. Every slot would decode the whole log all the time, each transaction would need merging, and there
would be several slots to lose.

`scripts/bench-postgres` drains one backlog with both. Tidewater is timed from starting its process until the last row is in the target tables; Debezium 3.7.1 from its first row
to its last, only counting. Both read tables that have `REPLICA IDENTITY FULL`.

| rows | load | Tidewater | Debezium | ratio | PostgreSQL's CPU for each |
|---|---|---|---|---|---|
| 4.8M | 70 to 150 | 218,000 rows/s | 63,000 | 3.5 | not taken |
| 5.5M | 40 to 100 | 228,000 | 57,000 | 4.0 | 19.5 s and 19.3 s |
| 7.0M | 65 to 95 | 407,000 | 70,000 | 5.8 | 32.1 s and 26.5 s |

Debezium is bound by its one source thread, and reached 156,000 rows/s in the design's prototype on a quieter machine, so the ratio may be smaller there.

600,000 rows/s from end to end was not reached, and backlogs this small are mostly fixed costs. In a drain of 3.3M rows that took 16 s, starting the JVM took 5 s, the first stretch 2.5 s, and
apply's last rounds 4.5 s. In between, rows reached the metalog at 800,000 a second.

The first run stalled for 6 s on 60 `CREATE TABLE`s, because each commit waited for the catalog to be stored. It is now stored only when an entry names it.

## Large transactions

PostgreSQL can stream a transaction while it is open. We left that off. The sender would be just as slow for each row, and small commits would wait behind those rows the whole time. It would also
make savepoints our problem, including those that hold our own DDL messages. Instead, a large transaction moves to the faster reader halfway: decoding is
deterministic, so the messages that already came are skipped by count. A 2M-row insert could be read 9.1 s after its commit, against 16.7 s with the stream alone. Later commits wait that long.

## The copy and the guard

A table of 8.1M rows was copied in about 3 s over four connections, at load 45. In the script's runs, 61 tables with 3.6M rows took 4.5 s from a cold JVM, and with 4.5M rows 4.2 s.

The guard's trigger reads the slot's state for each statement. One pgbench client with two writes a transaction took 0.35 ms with it, and 0.19 and 0.24 ms without.
