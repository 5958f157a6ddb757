# Following PostgreSQL at 612,000 rows a second

## The problem

One replication stream brings under 300,000 rows a second. [Stretches](postgres-slot.md) were faster, but only as a way to catch up: capture went back to the stream as soon as it had, fell behind, and changed over again.
At 612,000 rows/s the staleness p99 was 10 s and rising.

All figures are from `scripts/bench-postgres-peak.py`, single runs. A procedure on the server writes Kestrel's three large tables in Kestrel's mix, 20 shipments (490 rows) to a commit unless stated, because clients could not write that fast.
The tables are truncated each minute, the database is on tmpfs, and autovacuum is off. So apply works on small tables, and no disk is in play. **Shared** is one 32-core machine with the stated load from other work.

## What changed

| change | why |
|---|---|
| The lanes stay while over 60,000 messages a second come, and cut a stretch every 250 ms. | Each change-over cost a second or more. |
| One thread plans and another transfers. | A free lane had waited for another's transfer. |
| Two restart points are written just before each cut. | Decoding can restart at the first only once a second shows that its open transactions have ended. |
| Apply's watcher writes such points while capture is down. | PostgreSQL writes one every 15 s, which at the peak is 2.5 GB. |
| The stretch finder gets a new connection for each step. | See below. |
| The guard first tests the slot alone. | A test of that form took 11 µs a statement, against 22. |

Stretches of a backlog still read 400 to 800 MB twice, with restart points under 200 MB apart. We blamed long transactions, and then too few points. In fact confirming a place unread had worked only once for each connection:
PostgreSQL ends a second logical stream on a connection without reading the client's messages. With a new connection each time, they read 40 to 130 MB twice, and the database's CPU fell from 4.5 to 3.3 s for each million rows.
The gain that the earlier page credits to confirming came only from leaving out a pass.

Several permanent streams were measured [earlier](postgres-slot.md#the-other-ways-built) at 309,000 rows/s, and not tried again.

## Following

| commit | PostgreSQL, machine | seconds | rows/s | staleness p50, p99 | primary's CPU-s for the mirror, each million rows |
|---|---|---|---|---|---|
| ce1a5109, before | 18, shared at 20 to 40 | 40 | 612,000 | 6.1, 10.2 | 5.7 |
| On the way | 18, shared at 31 | 40 | 612,000 | 1.6, 2.1 | 3.8 |
| On the way | 15, shared at 66 | 40 | 612,000 | 2.0, 2.7 | 5.2 |
| bd5476bb | 18, shared at 60 | 600 | 593,000 | 1.7, 2.3 | 3.3 |
| 8403da8e, 16 writers, 30 shipments to a commit | 18, shared at 100 to 140 | 600 | 532,000 | 1.8, 2.7 | 3.4 |
| bd5476bb | 18, alone on 8 cores, across a network of 62 MB/s a connection | 45 | 455,000 | 3.5, 4.4 | 4.1 |
| 8403da8e, one shipment to a commit | 18, shared at 130 | 40 | 305,000 | 2.4, 4.1 | 3.2 |
| 8403da8e, with a standby | 18, shared at 100 | 45 | 300,000 | 1.5, 1.9 | 0.8 |
| 8403da8e, beside a transaction open for 20 s | 18, shared at 115 | 60 | 300,000 | 4.0, 11.4 | 4.4 |

Rates of 593,000, 532,000, 455,000 and 305,000 are what PostgreSQL wrote when asked for the peak, so **612,000 was held for 40 s, and never for ten minutes**. `verify` passed after both long runs.
A third long run, with PostgreSQL and capture on 8 cores, was stopped because the database wrote only about 420,000. Writing took 6.5 to 9 CPU-s for each million rows, and 19 with one shipment to a commit, the guard included.
The first 10 to 20 s are left out: a jump from idle to the peak was 3.6 to 6.7 s stale. The standby's row includes the primary's work during that time. The standby's own CPU was not measured.

**A long writing transaction defeats stretches**, since each must be decoded from its start. Only a permanent stream is immune, and that is too slow.

## A backlog

Timed from launching capture, which takes 4 to 8 s, until the last commit is read in `live`. **The aim of 1.2M rows/s was not reached.**

| commit | machines | rows | thousand rows/s |
|---|---|---|---|
| On the way | Shared at 36 to 70 | 18M to 27M | 494, 640, 696, 649 |
| bd5476bb | Everything on one of 8 cores | 27.5M | 866, 811, 857 |
| bd5476bb | PostgreSQL and capture on one of 8 cores, the rest on another | 30.6M | 969, 732, 841 |
| bd5476bb | PostgreSQL alone, across that network | 30.6M | 381 |

The single machine was short of CPU. The last run was bound by one connection: stretches are transferred in turn, and four connections at once carried 139 MB/s. Transferring them side by side would take their size in capture's heap, and was not built.
Warm, capture's reading thread used 27% of a core at the peak. We had no quiet machine of more than 8 cores.

## The benchmark on PostgreSQL

A writer learns only a position at or after its commit's. So the benchmark takes the exact one from the feed of `shipments`, and requires every acknowledged commit there, no later than PostgreSQL said. A second slot would be independent of the mirror, but would load the server that is being measured.

`scripts/bench-postgres-rate mirrored RATE 45`, with the benchmark and capture of 5055dcb6. PostgreSQL 18 with `fsync` off, the mirror, the writers and 200 dashboards shared 32 Zen 3 cores, starting from 1M rows. One run each, with 600 sampled answers, all right.

| commits/s | commit p99 | staleness p99 | dashboard p99 | gates |
|---|---|---|---|---|
| 5,000 | 6.0 ms | 3.1 s | 6.8 ms | Passed |
| **6,500** (159,000 rows/s) | 7.7 ms | 3.2 s | 7.5 ms | Passed |
| 8,000 | 842 ms | 2.2 s | 14.6 ms | Missed: commit p99, and the backlog grew |

[Performance](../docs/reference/performance.md#following-postgresql) has the same at d45a50b4, and PostgreSQL's own rate. Only the end of those two runs' reports was kept, without the verdict. It shows 600 answers checked, `verify` run on all rows, no failed commit, and figures within the gates for commits and backlog.

## Seeded migrations and recorded faults

None of these runs found a difference or a violation.

| code | kind | PostgreSQL | seed | seconds | faults |
|---|---|---|---|---|---|
| cb22fb08 | Migrations | 15 | 50101 | 600 | 20 kills of capture |
| cb22fb08 | Recorded clients | 18 | 50102 | 180 | Kills, pauses, crashes and cuts |
| cb22fb08 | Migrations | 18 | 50103 | 600 | 18 kills |
| cb22fb08 | Recorded clients | 15 | 50104 | 180 | As for 50102 |
| Capture of 68fe8f55, with `source.catch_up_backlog=256kB` | Migrations | 18 | 50105 | 480 | 16 kills |
| Capture of 587537a4 | Recorded clients | 18 | 50106 | 180 | Kills, crashes, cuts and 3 failovers |
| The same | Recorded clients | 15 | 50107 | 180 | The same, with 2 failovers |
| The same | Migrations | 15 | 50108 | 600 | 20 kills |

**All later runs of migrations failed,** because tables stayed closed for over 100 s. None found a wrong row. Capture was killed about every 40 s, on 32 cores at a load that was often 200 to 280, where a restart took 20 to 45 s.

| code | PostgreSQL | seed | seconds | kills | transactions | tables compared | resumes to index a table | tables late |
|---|---|---|---|---|---|---|---|---|
| d45a50b4 | 15 | 60901 | 1,800 | 49 | 1,864 | 13,543 | 416 | 2 |
| d45a50b4 | 18 | 60902 | 1,800 | 39 | 1,091 | 5,244 | 231 | 21 |
| With the change below | 15 | 60903 | 1,800 | 39 | 938 | 6,227 | 51 | 3 |
| The same | 18 | 60904 | 1,440 | 33 | 1,270 | 7,499 | 84 | 8 |

Part of the wait was ours. Each first delete from a table without a key made capture resume, which started all small copies over. One copy lost to 72 resumes, and the 99th percentile to 30.
Now, while a copy that has already lost to one is unfinished, such tables are held instead. In the first quarter of an hour of two runs, the worst lost to 8 and the 99th percentile to 6. A table that is itself being copied cannot be held, and still takes a resume.
Recorded clients with that change held for 180 s each, with seed 60905 on 18 and 60906 on 15. Neither drew a failover. A tester (a model) tried it beside a locked copy, with kills, and found no wrong read or missing entry of a feed.

Twice in 60903 and once in 60904, PostgreSQL failed to decode a commit, with `unexpected duplicate for tablespace 0, relfilenode …`. Capture [copied all tables again](bugs/s2-undecodable-commit.md). Seven of the late tables of 60904 came together, and two of those found the whole mirror standing still, perhaps during that copy.
We did not find the cause. **It showed only with the change,** which lets senders live longer between resumes.
