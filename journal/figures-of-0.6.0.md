# The figures of 0.6.0

Every run is here, on virtual AMD EPYCs of 32 cores that ran nothing else. Their hosts had other guests, so **waited** is how many seconds the cores waited for the host's. 0.5.1 is `e2e6dc60`.
Most runs are shorter than [the job](../docs/reference/benchmark.md) prescribes. Times are in ms unless a unit is given. In each run of `tidewater bench` that ended, all 600 checked answers were right and `verify` passed.

## Five panels

`tidewater bench --start-rows 10M --warm-up 45s --duration 30s`, in this order.

| build | waited | dashboards' p50, p99, slowest | commits' p99 | staleness p99 | query cores | gates |
|---|---|---|---|---|---|---|
| 0.5.1 | 8 | 1.9, 13.6, 1,357 | 238 | 1,613 | 5.75 | missed |
| `a437b8479` | 1 | 1.9, 8.5, 19 | 35 | 1,460 | 2.87 | passed |
| 0.5.1 | 2 | 1.6, 8.8, 34 | 88 | 1,473 | 2.76 | passed |
| `a437b8479` | 2 | 2.1, 9.3, 24 | 43 | 1,507 | 2.98 | passed |
| 0.5.1 | 3 | 1.7, 9.0, 33 | 73 | 1,458 | 2.86 | passed |
| `a437b8479` | 3 | 2.1, 8.9, 22 | 35 | 1,446 | 3.02 | passed |

The p99 is level. The median is 0.3 ms worse, and panel 4's went from 1.5 to 2.2.

The whole job ran from the tarball, with 100M rows at the start and for five minutes. **Build B** is `b45e68b44` with the change of `46104b29b`.

| build | waited | dashboards' p50, p99, slowest | commits' p99 | staleness p99 | cores: capture and apply, queries | objects in the last two quarters | gates |
|---|---|---|---|---|---|---|---|
| B | 302 | 1.9, 10.2, 130 | 433 | 1,591 | 1.84, 2.87 | 1,127 and 1,164 | **missed,** for the commits' p99 |
| `d5193d28f`, from a checkout, for two minutes | 25 | 2.0, 11.3, 40 | 211 | 1,494 | 1.83, 3.14 | 999 and 985 | **missed,** for the same |

So the p99 of 10 ms is shown only from 10M rows. 0.5.1 was not run from 100M.

## The three scale failures

All ran from the tarball at 25,000 commits a second, with `--start-rows 10M --warm-up 45s`. These scenarios have no gate on commits' times or on the share that is acknowledged, so they all "passed".

**A transaction of 5M rows.** No read showed a part of it.

| `bench giant` | `a83b3d60b`, with 1 GB for source and apply; waited 36 | B, with `--set source.heap=4GB`; **waited 2,433** |
|---|---|---|
| Load and update, from the commit until whole in `live` | 2.4 and 2.2 s | 3.0 and 3.5 s |
| The same in `applied` | 17 and 7 s | 13 and 12 s |
| Other commits acknowledged | **96% before it, 95% beside it, 89% beside the rollback** | all |
| Their p99, before and beside it | **1,838; 3,473 to 8,421** | **38,339; 45,515,** and 547 and 582 in the last two phases |
| Dashboards' p99, before and beside it | 39; 13 to 23 | 47; 12 to 174 |
| Staleness p99 | 1,436 to 1,707 | 1,651 to 1,793 |

With 1 GB, the built-in source refused 371,660 commits with `53200`, some before the transaction began. By reading, the cause is that 2,500 connections' prepared statements pass their eighth of the heap. That was not confirmed, nor tried on 0.5.1.
The host disturbed the second run so much that its times say little. **So no run shows this transaction beside the peak with commits under 100 ms.**

**30M pending rows,** by `bench backlog --duration 25s` at `a83b3d60b`; waited 3.

| phase | most rows pending | dashboards' p50, p99 | commits' p99 | query cores |
|---|---|---|---|---|
| Apply runs | 9.5M | 2.0, 9.2 | 35 | 2.88 |
| Paused, in four steps | 29.7M | 1.8 to 1.9, 6.9 to 9.1 | 24 to 128 | 2.2 to 2.6 |
| Over 30M | 45.1M | 1.9, 10.6 | 93 | 2.49 |
| Catching up, in 9.5 s | 60.8M | 2.1, 11.4 | 131 | 4.26 |

That is 1.15 times, against a limit of 1.5. Staleness p99 stayed under 1.5 s, and a wiped query node served after 21.6 s.

**Small files,** by `bench endurance`. With `--duration 6m` at `a83b3d60b` it was stopped by our own limit of 700 s, and left no output. We had forgotten that its ten cold starts add 210 s.
With `--duration 150s`, build B had six minutes of traffic, and waited 5. No read failed, and staleness p99 stayed under 1.7 s.

| tenth | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| Objects | 676 | 898 | 907 | 1,008 | 998 | 1,019 | 958 | 1,067 | 1,105 | 1,171 |
| Dashboards' p99 | 8.6 | 7.3 | 8.6 | 8.8 | 6.8 | 7.4 | 9.6 | 8.8 | 9.1 | 9.9 |
| Commits' p99 | 32 | 63 | 64 | 62 | 69 | 55 | 117 | 128 | 146 | 333 |

About 11 objects are created each second. Commits slow down as the built-in source grows, also on a quiet host. Each cold start took 21 s, of which up to 15 are the warm-up.

## Do shapes still pay?

Five panels of build B with `--set query.maintained_memory=0 --duration 15s` (waited 1), beside the first tenth above.

| | panel 1: p50, p99 | 2 | 3 | 4 | 5 | all: p99 | query cores |
|---|---|---|---|---|---|---|---|
| Shapes | 2.9, 9.3 | 1.8, 9.5 | 1.5, 6.5 | 2.0, 9.5 | 1.6, 6.9 | 8.6 | 2.93 |
| Scans | 3.5, 11.6 | 4.8, 39 | 23, 48 | 2.4, 11.0 | 11, 62 | 43 | 5.09 |

Totals pay. First rows hardly do for panel 4, whose order follows the files'. They stayed for orders that do not, which we did not time.
Shapes cannot use the executor's `Totals` as it is, since it neither takes a row away nor shares one position's state with the next. Only 72 lines went, among them a hand-made table of groups whose gain [had been lost in the noise](maintained-queries.md#what-went-wrong). Query cores stayed at 2.9.

## The portal on one node

`scripts/portal --target mirror --duration 10s --checked 30`, with seeds 1 to 3, for 0.5.1 and `46104b29b` in turn. To save time, **both sizes ran at once,** each on 16 cores, of which the query node had 8.
Only the last run went on to its checks: all 3,966 answers were right, 894 of them empty. The first run of 0.5.1 waited 54 s, and the others 3 at most.
A cell has the CPU for a query, the tenants' p99, and how many queries failed. A p99 of 10,000 means that over 1% did. All but seven of the failures were refusals with `53000`.

| 2M rows, after 35 s | 6,000 | 12,000 | 16,000 | 20,000 | 24,000 |
|---|---|---|---|---|---|
| 0.5.1, seed 1 | 0.74, 14 | 0.47, 35 | 0.43, 46 | 0.46, 1,292 | 0.44, 3,707 |
| `46104b29b` | 0.77, 10 | 0.51, 28 | 0.46, 45 | 0.43, 10,000, 4,929 | 0.44, 10,000, 10,560 |
| 0.5.1, seed 2 | 0.70, 18 | 0.48, 28 | 0.43, 30 | 0.42, 566 | 0.43, 2,918 |
| `46104b29b` | 1.26, 58 | 0.76, 10,000, 2,324 | 0.57, 10,000, 2,427 | 0.54, 10,000, 5,577 | 0.51, 10,000, 5,514 |
| 0.5.1, seed 3 | 0.71, 16 | 0.46, 21 | 0.42, 38 | 0.42, 822 | 0.43, 2,964 |
| `46104b29b` | 0.64, 9 | 0.50, 15 | 0.49, 356, 83 | 0.43, 10,000, 2,445 | 0.44, 10,000, 5,962 |

| 20M rows, after 50 s | 2,000 | 5,000 | 8,000 | 11,000 | 15,000 |
|---|---|---|---|---|---|
| 0.5.1, seed 1 | 3.32, 230 | 1.23, 29 | 1.02, 287, 40 | 0.85, 880, 192 | 0.70, 2,114, 718 |
| `46104b29b` | 1.10, 20 | 0.76, 15 | 0.74, 22 | 0.71, 99, 546 | 0.55, 10,000, 3,786 |
| 0.5.1, seed 2 | 1.23, 19 | 1.13, 34 | 0.95, 52 | 0.79, 204, 138 | 0.63, 1,480, 283 |
| `46104b29b` | 1.09, 17 | 0.87, 20 | 0.91, 44 | 0.73, 10,000, 2,601 | 0.59, 10,000, 4,841 |
| 0.5.1, seed 3 | 1.29, 30 | 1.21, 42 | 1.01, 71 | 0.96, 1,402, 331 | 0.67, 1,719, 804 |
| `46104b29b` | 0.91, 9 | 0.74, 12 | 0.74, 24 | 0.71, 82, 31 | 0.54, 10,000, 4,636 |

At 20M rows a query takes a third less CPU at 5,000 a second. **At 2M rows it takes 6% to 17% more** at 12,000 and 16,000, and a third to three quarters more with seed 2.
A full node now refuses queries where 0.5.1 made them wait.

Seed 2 was run again at `d5193d28f`, twice at once and without checks (waited 16). It was worse. No template took over 7% of the cost, and no profile was taken, so **the cause is open.**

| 2M rows, after 35 s | 6,000 | 12,000 | 16,000 | 12,000 | 6,000 |
|---|---|---|---|---|---|
| One half | 1.40, 680, 240 | 1.16, 10,000, 1,978 | 0.89, 10,000, 2,199 | 0.73, 10,000, 1,238 | 1.07, 17 |
| The other | 1.34, 623, 450 | 1.14, 10,000, 2,757 | 1.00, 10,000, 3,805 | 0.82, 10,000, 3,143 | 1.16, 26 |

Seed 2 then ran twice at `81dc6eee7`, on 14 cores of an Intel Xeon and at lower rates. Beside a whole run of the tests it collapsed at 3,000 a second, and the compiler was 44% of one profile.
With those cores to itself it served 4,000 a second at 0.66 to 0.75 ms each and a p99 of 9 to 13 ms, with a flat profile. So seed 2's queries are not dearer as such. Our guess is that a node which is overloaded before its code is compiled stays slow for minutes. That is untested.

## Large queries

TPC-H at scale 1 on 8 cores, after each portal of 2M rows and while that of 20M ran on other cores. The figures are geometric means over the 22 queries, all of whose answers agreed.

| build | first run | warm | DuckDB on Parquet | ratio | ratio of CPU |
|---|---|---|---|---|---|
| 0.5.1, disturbed | 169 | 57 | 62 | 0.91 | 0.66 |
| `46104b29b` | 149 | 41 | 61 | 0.67 | 0.64 |
| 0.5.1 | 143 | 37 | 56 | 0.67 | 0.56 |
| `46104b29b` | 165 | 42 | 64 | 0.65 | 0.65 |
| 0.5.1 | 152 | 40 | 58 | 0.70 | 0.55 |
| `46104b29b` | 135 | 35 | 55 | 0.64 | 0.62 |

The time is about level, and the CPU is 15% more than in 0.5.1's quiet runs. The target of 0.35 is far off.
