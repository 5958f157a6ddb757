# What the fixes after 0.5.0 cost

`ea7b87a2` (0.5.0) and `e9c0b189` ran in turn, three times each, on an otherwise idle machine with 32 cores. Every run is shown, in order.

| figure | 0.5.0 | with the fixes |
|---|---|---|
| Commit p99, ms | 4,139, 20.0, 23.3 | 22.0, 17.4, 18.0 |
| Dashboard p99, ms | 187.5, 8.4, 9.1 | 9.0, 7.9, 8.1 |
| Staleness p99, s | 1.46, 1.41, 1.36 | 1.36, 1.37, 1.35 |
| An update of 5M rows, readable after its commit, s | 4.0, 5.1, 6.6 | 4.4, 4.7, 4.8 |
| Other commits' worst staleness while it was open, s | 2.9, 4.1, 4.5 | 2.8, 3.4, 3.6 |
| `stddev` of 4M floats in 100 groups, ms | 30.0, 30.4, 27.5 | 31.3, 31.0, 33.6 |
| `corr` of the same, ms | 27.8, 26.6, 24.9 | 31.9, 31.1, 32.4 |

Only the exact statistics of floats cost anything that these runs can show: about 4% for `stddev`, and 20% for `corr`.
The first run of 0.5.0 missed its gate for commits. Its processors waited three times as long for the host as in any other run. All others passed every gate.

The first three rows are from `tidewater bench --rate 10000 --source-nodes 3 --start-rows 3M --warm-up 30s --duration 30s`.
The next two are from `scripts/bench-postgres-giant 5000000 --set capture.heap=1GB --set apply.heap=1GB`. The last two are pgbench's mean over 4 s, with one client and no maintained queries.

Not measured: 25,000 commits a second, queries under row security, DDL in the source, and the fixes after `e9c0b189`.
A transaction of 5M rows that had to be read again held other commits back for 34 s, in one run on five busy cores. That breaks the promise of 30 s.

## With the fixes of memory, stalls and feeds

`ea7b87a2` and `414e0d7b` ran the same two commands in turn, with 25 s each of warm-up and load. The first three rows are of the last interval that `bench` printed, since its totals were not kept.

| figure | 0.5.0 | with the fixes |
|---|---|---|
| Commit p99, ms | 39.4, 16.0, 17.7 | 18.5, 18.9, 17.5 |
| Dashboard p99, ms | 8.3, 7.8, 7.4 | 6.5, 7.0, 7.2 |
| Staleness p99, s | 1.32, 1.34, 1.36 | 1.34, 1.37, 1.39 |
| An insert of 5M rows, readable after its commit, s | 11.3, 10.9, 10.5 | 10.4, 9.9, 9.9 |
| An update of them, s | 4.8, 4.0, 5.0 | 3.9, 4.4, 4.5 |
| Processor time of the whole run, s | 2,023, 1,685, 1,775 | 1,763, 1,701, 1,781 |

Staleness was about 30 ms worse in each pair. The extra read for each entry of the log may be why. The first run of 0.5.0 again missed its gate for commits, with a p99 of 347 ms. All others passed every gate.
The companion, Iceberg, row security and later commits were not measured.

## With the fixes up to `b71a2144`

`ea7b87a2` and `b71a2144` ran the same two commands in turn, three times each, with 25 s each of warm-up and load. Every run is shown, in order. The first three rows are the totals of `bench`.

| figure | 0.5.0 | with the fixes |
|---|---|---|
| Commit p99, ms | 7,594, 7,975, 26.0 | 26.8, 28.0, 62.0 |
| Dashboard p99, ms | 29.7, 19.0, 9.2 | 9.4, 10.7, 12.9 |
| Staleness p99, s | 1.73, 1.62, 1.38 | 1.39, 1.39, 1.41 |
| Every gate passed | no, no, yes | yes, yes, yes |
| An insert of 5M rows, open for, s | 10.8, 9.6, 8.6 | 13.3, 11.3, 10.9 |
| The insert, readable after its commit, s | 11.1, 10.3, 10.8 | 10.4, 9.1, 8.9 |
| Other commits' worst staleness while it was open, s | 5.7, 4.8, 4.7 | 5.6, 4.8, 5.3 |
| An update of them, open for, s | 19.1, 16.6, 17.3 | 22.9, 17.1, 18.2 |
| The update, readable after its commit, s | 4.6, 5.7, 5.2 | 3.3, 7.2, 5.3 |
| Other commits' worst staleness while it was open, s | 3.1, 3.8, 3.4 | 3.3, 4.8, 3.9 |
| Processor time of the whole run, s | 2,058, 1,749, 1,802 | 1,900, 1,865, 1,865 |
| The processors' wait for the host, s | 330, 530, 40 | 99, 48, 90 |

The first two runs of 0.5.0 missed their gate for commits, and the first also had only 91.1% of its commits acknowledged. Their processors waited over three times as long for the host as in any other run, so they show no gain from the fixes.
That leaves one run of 0.5.0 to compare with. Every run with the fixes was worse than it: by 0.8 to 36 ms for commits, 0.2 to 3.7 ms for dashboards, 11 to 31 ms for staleness, and 3 to 5% in processor time. They all waited longer for the host too, so these runs cannot tell a cost from noise.

The insert stayed open 1.7 to 2.5 s longer in each pair, and was readable 0.7 to 1.9 s sooner after its commit. From its start until it was readable, that is 0.4 to 1.8 s longer. The update stayed open 0.5 to 3.8 s longer, and other commits were 0.2 to 1.0 s staler meanwhile. The cause was not looked for.
`bench-postgres-giant` exited 0 in all six runs, with the mirror equal to the source. No small commit was more than 11.0 s stale.

Not measured: 25,000 commits a second, the companion, Iceberg, row security, DDL in the source, the statistics of floats, each fix on its own, and commits after `b71a2144`.

## The three scale failures, at `35464d89`

In this section and the next two, 0.5.0 and the new code took turns on an otherwise idle machine with 32 cores. Every run is shown, in order.

Each run was these three commands, at 25,000 commits a second with 200 analysts.

    tidewater bench giant --rows 5M --start-rows 2M --warm-up 15s --duration 10s
    tidewater bench backlog --rows 30M --start-rows 2M --warm-up 15s --duration 10s
    tidewater bench --start-rows 2M --warm-up 45s --duration 60s

All are shortened: the defaults are 100M starting rows, a minute of warm-up, and phases of 30 s or five measured minutes. The third stands in for the thirty minutes of `bench endurance`, so it shows small files over 105 s only.
Three runs of each were planned. **The last run of the new code was cut off by a limit of an hour on all six, and its output was lost.**

| figure | 0.5.0 | with the fixes |
|---|---|---|
| `giant` | **stopped at 270 s, all three** | **stopped at 270 s, both** |
| Backlog: rows pending at the cold start, millions | 36.3, 36.1, 36.4 | 36.2, 36.8 |
| Dashboard p99 with apply running, ms | 18.6, 16.1, 18.8 | 21.8, 17.8 |
| Dashboard p99 with over 30M rows pending, ms | 9.3, 8.6, 8.2 | 9.3, 8.3 |
| Dashboard p99 while catching up, ms | 9.7, 10.0, 10.8 | 11.5, 9.5 |
| Commit p99 with apply running, ms | 94, 96, 114 | 128, 51 |
| Commit p99 with over 30M rows pending, ms | 60, 37, 40 | 59, 48 |
| Commit p99 while catching up, ms | 120, 76, 140 | 124, 132 |
| Worst staleness in any phase, s | 1.7, 1.6, 1.6 | 1.6, 1.6 |
| A cold query node serves, s | 18.5, 19.0, 18.5 | 18.8, 18.8 |
| Apply catches up, s | 8.3, 17.1, 7.8 | 16.9, 16.4 |
| Backlog: every gate passed | yes, yes, yes | yes, yes |
| Small files: objects created a second | 11.1, 11.2, 11.1 | 10.8, 11.1 |
| Most objects in the third quarter | 786, 804, 794 | 771, 799 |
| Most objects in the last quarter | 855, 872, 848 | 834, 849 |
| Commit p99, ms | 64, 78, 65 | 77, 85 |
| Dashboard p99, ms | 8.3, 8.3, 8.3 | 8.9, 8.8 |
| Staleness p99, s | 1.45, 1.42, 1.43 | 1.50, 1.44 |
| Small files: every gate passed | yes, yes, yes | yes, yes |
| Processor time of the whole run, s | 11,225, 11,117, 10,654 | 11,194, 11,003 |
| The processors' wait for the host, s | 167, 23, 16 | 6, 10 |

**`bench giant` has no figures and no verdict.** The limit of 270 s was ours, and too short. Its traffic alone lasted 225 to 240 s in both versions, and four of the five runs had reached their final checks. The first of 0.5.0 had not. In the last 15 to 20 s of traffic, which is all that was kept, the lag was at most 1.3 s.

Each of the other ten had 600 right answers and no failed query. The backlog has no gate for commits' time. Its first phase came only 15 s after the start, so it is not a warm figure to compare with.
Catching up took about 8 or about 17 s. 0.5.0 had both, and the new code the longer one twice. Dashboards' p99 in the third command was 0.5 to 0.6 ms worse in both pairs, and commits' 7 to 13 ms.
A cold query node took 18 to 19 s in both versions, where the figure of 0.2.0 is 3.2 s. The cause was not looked for.

## One failed node at 25,000 commits a second, at `a5fd7f2b`

    tidewater bench failure --start-rows 1M --warm-up 12s --duration 8s

It is shortened from 100M rows, a minute of warm-up and phases of 30 s. A node of each of four roles was killed, paused and wiped. None was cut off, which needs `--isolate`. **There was no time for the third pair, which was not started.**

| figure | 0.5.0 | with the fixes |
|---|---|---|
| Every gate passed, with 600 right answers | yes, yes | yes, yes |
| Failed queries | 0, 0 | 0, 0 |
| Longest without a commit: source killed, s | 0.6, 0.8 | 0.6, 0.7 |
| The same, source paused, s | 2.1, 2.4 | 2.1, 2.2 |
| The same, source wiped, s | 0.6, 0.5 | 0.5, 0.5 |
| The same, any other fault, s | 0.18, 0.20 | 0.11, 0.16 |
| Worst staleness: faults of the store, s | 5.3, 4.3 | 3.6, 2.9 |
| The same, of the source, s | 2.0, 2.9 | 4.7, 4.3 |
| The same, of apply, s | 5.9, 1.9 | 1.8, 1.8 |
| The same, of a query node, s | 5.3, 5.4 | 5.4, 5.7 |
| Slowest dashboard, with a query node paused, s | 5.1, 6.0 | 6.0, 5.8 |
| Slowest dashboard in any other fault, s | 2.7, 1.5 | 1.7, 1.6 |
| Commits a second before any fault, thousands | 11, 19 | 21, 21 |
| Commit p99 before any fault, s | 10.4, 7.4 | 6.4, 5.6 |
| Commit p99 in the worst phase, s | 27.1, 9.3 | 6.4, 5.6 |
| Commits acknowledged with the source paused, % | 100.0, 99.4 | 98.8, 98.8 |
| Commits acknowledged in the last phase, % | 5.6, 98.7 | 95.6, 88.4 |
| Writers' errors, 08001 and 08006 | 4,111, 4,244 | 4,046, 4,024 |
| Processor time, s | 8,348, 7,357 | 7,524, 7,369 |
| The processors' wait for the host, s | 34, 34 | 17, 7 |

This scenario's gates are about answers, and not about commits' time. **Neither version kept up with 25,000 commits a second on three source nodes:** the writers were seconds behind before the first fault, after so short a warm-up. So commits' waits do not show what a fault costs. The last phase's share probably counts commits still queued when the run ended.
Staleness in the source's faults was 1.4 to 2.7 s worse with the fixes, and in the store's 1.4 to 1.7 s better. Two pairs cannot tell either from chance.

## Five panels, the portal and 5M rows on PostgreSQL, at `ec395cdf`

    tidewater bench --start-rows 3M --warm-up 40s --duration 20s
    scripts/bench-postgres-giant 5000000 --set capture.heap=1GB --set apply.heap=1GB

Between those two ran the portal of Kestrel under row security, from a driver that is not in this repository: 2M rows, a query node with 8 cores and 16 GB, 20 s of warm-up and two steps of 15 s. The second command stands in for `bench giant`, with one small writer beside it in place of 25,000 commits a second.

| figure | 0.5.0 | with the fixes |
|---|---|---|
| Five panels: dashboard p99, ms | 13.5, 8.3, 10.2 | 8.6, 9.3, 9.1 |
| Commit p99, ms | 3,713, 32.2, 35.6 | 82.8, 50.1, 33.5 |
| Staleness p99, s | 1.69, 1.45, 1.43 | 1.49, 1.46, 1.44 |
| Cores for capture and apply | 3.7, 2.3, 2.0 | 2.6, 2.4, 2.2 |
| Cores for queries | 4.6, 2.8, 2.8 | 2.9, 3.0, 2.7 |
| Objects created a second | 11.8, 11.1, 11.2 | 11.3, 11.3, 11.0 |
| Every gate passed | no, yes, yes | yes, yes, yes |
| Portal at 2,000 queries a second: tenants' p99, ms | 7.9, 9.0, 9.6 | 11.3, 10.5, 10.6 |
| Analysts' p99, ms | 237, 169, 177 | 274, 266, 236 |
| CPU for each, ms | 0.90, 0.89, 1.06 | 0.98, 1.04, 1.08 |
| Lag, s | 1.0, 0.9, 0.9 | 1.2, 0.7, 1.1 |
| Portal at 4,000: tenants' p99, ms | 10.4, 12.7, 11.2 | 11.4, 14.7, 12.2 |
| Analysts' p99, ms | 1,908, 1,827, 2,421 | 2,169, 1,745, 2,577 |
| CPU for each, ms | 0.71, 0.69, 0.72 | 0.73, 0.74, 0.76 |
| Lag, s | 1.0, 0.5, 0.5 | 1.0, 0.7, 0.9 |
| Templates refused, of 486 | 0, 0, 0 | 0, 0, 0 |
| Answers wrong or leaked, of 3,666 | 0, 0, 0 | 0, 0, 0 |
| Answers that were empty | 988, 984, 980 | 981, 976, 982 |
| An insert of 5M rows, open for, s | 10.1, 9.1, 10.2 | 9.7, 9.4, 9.4 |
| The insert, readable after its commit, s | 9.7, 10.9, 9.2 | 10.3, 10.1, 11.8 |
| Other commits' worst staleness while it was open, s | 5.3, 5.0, 4.7 | 4.8, 4.7, 5.6 |
| An update of them, open for, s | 17.4, 17.7, 18.0 | 17.4, 17.5, 19.1 |
| The update, readable after its commit, s | 4.7, 4.9, 4.7 | 5.1, 4.7, 5.4 |
| Other commits' worst staleness while it was open, s | 3.5, 3.4, 3.6 | 3.5, 2.9, 3.7 |
| Processor time of the whole run, s | 3,208, 2,885, 2,899 | 2,975, 2,991, 2,971 |
| The processors' wait for the host, s | 88, 12, 41 | 57, 66, 14 |

The first run of 0.5.0 missed its gate for commits, and waited longest for the host. All 3,600 checked answers of the panels were right. No query of the portal failed. `bench-postgres-giant` exited 0 in all six runs, with the mirror equal to the source, and no small commit was more than 11.7 s stale.

The portal cost a little more with the fixes in every pair: 1.0 to 3.4 ms in the tenants' p99, and 3 to 7% of CPU for each query at 4,000 a second. The whole run took about 3% more processor time than the two of 0.5.0 that passed. The cause was not looked for.
**The insert missed its target of 10 s in all three runs with the fixes,** and in one of 0.5.0.

Not measured: `bench giant` to its end, `bench endurance`, a node cut off, the portal at 20M rows or above 4,000 queries a second, and commits after `ec395cdf`.

## Five panels, at `b112a699`

The same `tidewater bench` command, three runs of each in turn. This commit also bounds the built-in source's log by its entries, and verifies snapshots.

| figure | 0.5.0 | with the fixes |
|---|---|---|
| Commits a second | 25,205, 24,999, 24,996 | 25,022, 24,987, 25,027 |
| Commit p99, ms | 579, 61.3, 43.9 | 58.4, 43.8, 38.3 |
| Dashboard p99, ms | 22.7, 9.6, 9.9 | 9.3, 9.8, 8.4 |
| Staleness p99, s | 1.51, 1.44, 1.43 | 1.44, 1.44, 1.44 |
| Cores for the source | 6.8, 6.1, 5.9 | 6.2, 6.2, 5.9 |
| Every gate passed | no, yes, yes | yes, yes, yes |

All 3,600 checked answers were right. A minute is too short to reach the new bound, and no snapshot was sent, so their costs were not measured. Nor were those of feeds' bounds or the portal at this commit.
