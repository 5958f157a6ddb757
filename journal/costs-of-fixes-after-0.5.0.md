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
