# The speed of capture from PostgreSQL, up to 0.4.0

## DDL

DDL costs more than without a mirror. These are milliseconds a statement, the mean of 200 through one `psql`, with `fsync` off, on a heavily loaded 32-core machine.

| statement | 15 | 15, mirrored | 18 | 18, mirrored |
|---|---|---|---|---|
| `CREATE TABLE` | 1.2 | 6.0 | 1.2 | 5.1 |
| `ADD COLUMN` | 0.3 | 4.0 | 0.3 | 2.4 |
| A new partition, beside 100 on average | 1.1 | 13 | 1.4 | 11 |
| `CREATE INDEX` | 0.4 | 0.6 | 0.6 | 0.9 |
| `DROP TABLE` | 1.0 | 1.4 | 1.0 | 1.0 |

## Streams and backlogs

`scripts/bench-postgres-peak.py` has a procedure on the server write Kestrel's rows, 20 or 30 shipments to a commit, and truncates the tables each minute. These are PostgreSQL 18 on tmpfs; [the journal](postgres-peak.md) has all runs.

| run | machine | result | the primary's CPU for the mirror |
|---|---|---|---|
| Ten minutes, asking for 612,000 rows/s, twice | 32 cores, at a load of 60 and of 120 | PostgreSQL wrote 593,000 and 532,000 rows/s. Staleness p99 2.3 and 2.7 s, after the first 20 s | 2.0 and 1.8 cores |
| 300,000 rows/s for 45 s, with a standby | 32 cores, at a load of 100 | Staleness p99 1.9 s | 0.2 cores |
| A backlog of 27M to 31M rows, with `--backlog`, six runs | 8 cores for PostgreSQL and capture | 730,000 to 970,000 rows/s | About 3 s for each million rows |

The guard costs about 0.002 ms for each statement that writes, and 0.02 ms or more once the backlog nears half of the bound. The rest of this section is from before release 0.3.0.

`scripts/bench-postgres SECONDS` drains one backlog of Kestrel's traffic twice. Tidewater is timed from starting capture's process until the last row is in the target tables, which takes
about 5 s however small the backlog. Debezium 3.7.1's embedded engine is timed from its first row to its last, only counting. All ran on 32-core AMD EPYC virtual machines: the first row on a
quiet one, and the others on 12 cores of a faster, shared one, where the backlog was kept and drained again.

| backlog | Tidewater | Debezium | CPU in PostgreSQL for each |
|---|---|---|---|
| 5.8M to 6.2M rows, PostgreSQL 18, three runs | 351,000 to 405,000 rows/s | 67,000 rows/s, once | 27 to 32 and 34 s |
| 17.1M rows, PostgreSQL 18, once | 1.08M rows/s | 112,000 to 137,000 rows/s on the first 1.5M to 3M rows | not taken |
| 16.0M rows, PostgreSQL 15, two runs | 0.94M and 1.01M rows/s | not run | 47 and 43 s for Tidewater |

`scripts/bench-postgres-giant` makes a small commit every 20 ms beside a [large transaction](../docs/reference/copies.md#large-transactions) of 5M rows. These are two runs on PostgreSQL 18, on the busy machine.

| transaction | open for | other commits' worst staleness while it is open | after its commit |
|---|---|---|---|
| `INSERT … SELECT` | 6.4 and 7.3 s | 3.4 and 3.7 s | 9.0 and 10.1 s |
| `UPDATE` of every row | 12.1 and 15.4 s | 3.6 and 4.1 s | 7.2 and 7.6 s |

## First copies

Release 0.2.0 copied each table at one snapshot, and made the table below. Today's copies in pieces are slower: in single runs on a machine with a load of 60 to 90, they took
about 3 s for 6M rows with an ascending key and 4 s for 3M with a random one, against 1.8 and 2.7 s for 0.2.0, after 4 to 5 s of start-up.

The first four rows ran from PostgreSQL 18 into MinIO with the default four workers, and are timed from the start of capture until the store holds all of it. They are two runs each,
at a raised priority on a shared 32-core machine with a load of 35 to 48. Each took about 2 s, warm-up included.

| tables | rows/s |
|---|---|
| 12M rows of 4 columns, with an ascending key | 5.7M and 6.7M |
| 6M rows of 4 columns, with a random UUID as the key | 2.9M and 3.1M |
| 200 tables of 5,000 to 1M rows, 5.9M in all | 3.0M and 3.2M |
| 1.5M rows of 32 columns | 0.72M and 0.86M |
| 3.7M to 4.0M rows of Kestrel's 60 tables, into the built-in store with S3's latency, on the quiet machine | 1.21M to 1.23M in three runs |
| 10.9M rows of those tables, into that store, on 12 cores at a load of 8 | 3.4M, once |
| 3M rows of 34 columns, likewise | 1.4M, once |
