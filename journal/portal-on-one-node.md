# The portal on one node: every timed run

Each ran on a 32-core virtual machine that did nothing else, with the server on 8 cores, 1,000 commits a second, and 45 s of warm-up (0.4.0: 30 s). Steps lasted 12 or 15 s.
The driver was the forerunner of `scripts/portal`, with the same workload. Each run was stopped after its steps, so none checked answers. `PortalIT` and the recorders do that.
A cell is queries a second, milliseconds of CPU for each, and the tenants' p99 in milliseconds. The mirror had row security, apart from 0.4.0. The standby had none, and its own runs.

| commit | what it added | 2M rows, 2 GB | 20M rows, 16 GB |
|---|---|---|---|
| `bc70a27d`, seeds 1 to 3 | | 200: 15.5, 97. 200: 12.4, 59. 200: 15.0, 106 | |
| `e77b8691` | Java executor, runs, slices, a lower fixed cost | 2,000: 0.88, 20. 4,000: 0.90, 32. 6,000: 0.89, 288. 8,000: 0.73, 261 | 1,000: 4.11, 17. 2,000: 2.51, 23. 3,500: 2.43, 149. 5,000: 2.15, 4,085 |
| a branch | Shapes that must pay, and corrected totals, later removed | | 1,000: 2.06, 12. 2,000: 1.67, 15. 3,500: 1.85, 618 |
| a branch | Larger regions for G1, among other changes | 2,000: 0.77, 9. 4,000: 0.68, 15. 6,000: 0.59, 143. 8,000: 0.51, 21 | |
| `d6dcdfb3` | Refusals in a full pool, a reserve for G1 | | 2,000: 2.21, 19. 3,000: 1.79, 22. 4,000: 1.66, 358. 5,000: 1.57, 34 |
| `272cbe52`, seed 1 | | 4,000: 0.63, 14. 8,000: 0.60, 38 | |
| seed 2 | | 4,000: 0.72, 25. 8,000: 0.52, 20 | |
| seed 3 | | 4,000: 0.93, 26. 8,000: 0.60, 32 | |
| seed 1, 16 GB | | 4,000: 0.81, 7. 8,000: 0.51, 8 | |
| the help desk, 16 GB | | 2,000: 1.12, 9. 4,000: 0.68, 7 | |
| standby, 16 GB | | 2,000: 1.78, 32. 4,000: 2.06, 81 | 500: 9.43, 141. 1,000: 9.02, 373. 1,500: 6.26, 156 |

The three seeds of `272cbe52` alternated with those of `bc70a27d`. The help desk is a second portal that was written without sight of the executor's code or the slices'.
The executor, the runs and the slices arrived together, so only their own entries have a gain for each, measured in one process.

**What is open.** At 20M rows the estimated roofline is 0.6 ms, so the node is at 2.6 times that. The stall in the step of 4,000 was not traced; it refused 0.04% of the queries.
The one run with corrected totals took 1.67 ms at 2,000 against 2.21 without. It had one more step to warm up, so that settles nothing, but it is a reason to compare them again at this size.

**Five panels** at 25,000 commits a second and 10M rows: `e77b8691` passed every gate, with a p99 of 7.8 ms in its last quarter. `63cfbf20` had 8.8 ms and passed in one run.
In the other its cores waited 21 s for the host: the p99 was 40 ms, panel 5's was 882 ms, and the commit gate was missed.

## At `cb22fb08`

Two runs side by side on one 32-core AMD EPYC machine, once each, with row security, 1,000 commits a second and steps of 15 s. The first one's other processes shared the second one's cores.

    scripts/portal --target mirror --scale 20 --queries 2000,4000,5000,5000 --duration 15s --events giant,restart

| rows, heap | step | queries a second | CPU for each, ms | tenants' p99, ms | lag, s |
|---|---|---|---|---|---|
| 20M, 16 GB | warming | 2,000; 4,000 | 3.60; 1.75 | 61; 84 | 1.0; 0.8 |
| | steady | 5,000 | 1.13; 1.10 | 16; 28 | 0.9 |
| | beside a transaction of 5M rows | 5,000 | 1.16; 1.28 | 20; 21 | 1.3; **3.0** |
| 2M, 2 GB | steady | 4,000 | 0.70 | 17 | 1.0 |
| | steady | 8,000 | 0.65; 0.55; 0.57 | **106**; 31; 43 | 0.7 to 0.9 |
| | overloaded | 20,000 offered | 0.58 | **7,197** | 1.1 |

The first was stopped before its restart had been measured or any answer checked. The second had the forerunner's driver, and its 3,666 checked answers were right. Its heap had five full collections, of up to 224 ms.

- **Small queries still queue in an overload.** The node answered about 12,000 a second, stayed fresh and refused none. A full pool looks just like clients that each wait for their answer, and refusing those costs throughput, so this was left.
- **Warming up is mostly compiling.** On a busy machine the optimising compiler took 118 s of processor time in a node's first 90 s.
  With `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0 -XX:FreqInlineSize=100 -XX:InlineSmallCode=1000 -XX:MaxInlineLevel=9` it took 67 s, but the whole node took no less. [On a quiet machine](warming-up.md) the last three did help.

## At `d45a50b4`

One run of each command, alone on a 32-core AMD EPYC virtual machine. Both servers applied row security. The cores waited 164 and 254 s in all for their host.

    scripts/portal --duration 15s --scale 2 --queries 4000,2000,8000,8000 --events overload,restart
    scripts/portal --duration 15s --scale 20 --queries 1500,1000,3000,5000,5000 --checked 100

A query that fails counts as 10 s. The mirror's failures were refusals, and the standby's were time-outs.

| rows, server | offered | answered | CPU for each, ms | p50, ms | p99, ms | analysts' p99, ms | failed | lag, s | resident MB |
|---|---|---|---|---|---|---|---|---|---|
| 2M, mirror | 4,000 | 3,990 | 0.54 | 1.2 | 9.2 | 87 | | 1.07 | 3,205 |
| | 2,000 | 1,978 | 0.68 | 1.3 | 6.4 | 224 | | 1.02 | 3,213 |
| | 8,000 | 8,116 | 0.48 | 1.2 | 16.8 | 387 | | 1.03 | 3,767 |
| | 8,000 | 8,063 | 0.46 | 1.1 | 14.1 | 166 | | 1.09 | 3,771 |
| as an overload begins | 20,000 | 18,099 | 0.44 | 743 | 10,000 | 9,921 | 5,597 | 1.08 | 8,732 |
| overloaded | 20,000 | 19,557 | 0.41 | 177 | 411 | 1,592 | 1,018 | 1.11 | 11,198 |
| just after | 8,000 | 8,002 | 0.51 | 1.2 | 11.8 | 421 | | 1.08 | 11,193 |
| a minute after a kill | 8,000 | 7,978 | 0.79 | 1.7 | 29.0 | 999 | | 1.01 | 8,802 |
| 2M, standby | 4,000 | 3,995 | 1.98 | 2.6 | 48.5 | 3,938 | | 0.22 | 1,919 |
| | 2,000 | 2,025 | 3.47 | 2.4 | 60.9 | 3,121 | | 0.07 | 2,047 |
| | 8,000 | 3,579 | 3.72 | 6,476 | 10,000 | 10,000 | 19,816 | 13.2 | 2,387 |
| | 8,000 | 3,235 | 4.30 | 6,468 | 10,000 | 10,000 | 20,492 | 14.6 | 2,570 |
| 20M, mirror | 1,500 | 1,537 | 3.24 | 3.3 | 178 | 2,970 | | 1.08 | 11,420 |
| | 1,000 | 1,002 | 2.14 | 2.2 | 20.8 | 442 | | 1.01 | 11,668 |
| | 3,000 | 3,061 | 1.51 | 2.3 | 31.4 | 347 | | 1.11 | 12,113 |
| | 5,000 | 5,029 | 1.29 | 3.0 | 57.6 | 524 | | 1.09 | 12,579 |
| | 5,000 | 5,028 | 1.35 | 2.6 | 45.9 | 339 | | 1.00 | 13,007 |
| 20M, standby | 1,500 | 1,446 | 7.57 | 4.8 | 455 | 7,852 | 20 | 2.56 | 5,752 |
| | 1,000 | 990 | 9.49 | 3.6 | 271 | 2,982 | 6 | 0.21 | 5,907 |
| | 3,000 | 1,923 | 5.30 | 2,607 | 7,791 | 10,000 | 133 | 14.1 | 6,284 |
| | 5,000 | 2,280 | 6.14 | 5,820 | 10,000 | 10,000 | 10,351 | 13.6 | 6,566 |
| | 5,000 | 2,382 | 5.89 | 5,947 | 10,000 | 10,000 | 10,402 | 11.6 | 6,788 |

All of the mirror's checked answers were right: 4,233 at 2M rows, of which 988 were empty, and 2,333 at 20M, of which 412 were.

A third run, at 20M rows with all four events, was ended at a limit of 15 minutes, and its output was lost. Whether it was only long is not known.
So the last figures for those events are single runs of unreleased builds: a lag of 3.6 s beside the giant transaction, a p99 of 3.1 s with 30M rows pending, and [107 ms after a kill](warming-up.md).

**A backlog's cost is open.** One profile was taken on four cores of a busy machine, with 7M rows pending over 4M. A query took 13.8 ms of CPU, against 5.0 before and 6.8 once they were applied; the node was overloaded in all three.
Of 758 samples, 29% advanced slices and 12% loaded them, and no single method had over 3%. Nothing was changed.

## Smaller runs at `0134d4e5`

Each ran once, on a shared machine at a load of 150 to 250, beside 200 commits a second.

**Tenfold growth.** Small tenants of equal size sent 400 queries a second, in three steps of 30 s after 200 s of warm-up. The heap was 2 GB, the memory cache 50 MB and the disk cache 32 MB.

| run | CPU for each, ms | p99, ms | answers checked, all right |
|---|---|---|---|
| `--scale 0.4 --viewers 1000 1200` | 0.88; 0.82; 0.76 | 38; 34; 23 | 2,132 |
| `--scale 4 --viewers 8100 9700` | 0.93; 0.89; 0.94 | 26; 28; 28 | 2,133 |

That is 1.12 times on average and 1.24 in the last step, against a target of 1.2. At this low rate the node's fixed costs draw the ratio toward 1, so it does not show that the target is met.

**Other data,** at 1M rows and 200 queries a second. All 618 checked answers of `helpdesk` with seed 2 were right, and all 2,033 of `--tenants 1000 --seed 3`. Their p99 was 0.5 to 4.3 s, and neither has been timed on a quiet machine at this commit.

## Five panels at `b8204e1e`

`tidewater bench --start-rows 3M --warm-up 40s --duration 20s` on 32 cores, in turn with release 0.4.0. All 2,400 checked answers were right.

| build | dashboard p99, ms | commit p99, ms | query cores | seconds that its cores waited for the host |
|---|---|---|---|---|
| 0.4.0 | 46.2 | 724, which misses a gate | 3.47 | 158 |
| `b8204e1e` | 8.4 | 33.9 | 2.82 | 13 |
| 0.4.0 | 7.9 | 29.7 | 2.69 | 9 |
| `b8204e1e` | 8.9 | 33.1 | 2.75 | 2 |

The host disturbed the first. One quiet run of 0.4.0 cannot tell whether its lead of under a millisecond is real.

In three more pairs, `6cbd1e8f` had p99s of 8.5, 9.0 and 9.3 ms for dashboards and 67, 57 and 50 for commits. 0.4.0 had 38.9 (disturbed), 7.7 and 8.1, and 1,034, 26 and 42. There too 0.4.0 led by about a millisecond, and its commits' p99 was lower. Neither was traced.

## Events at `cb7a3a11`

    scripts/portal --target mirror --scale 20 --queries 3000,5000,5000 --duration 15s --checked 30 --events giant,restart,backlog

| event | CPU for each, ms | p99, ms | lag, s |
|---|---|---|---|
| A minute after a kill | 1.38 | 35 | 1.1 |
| With 30M rows pending | 2.14 | **77**, and **25 timed out** | 1.1 |
| Once those were applied | 2.03 | 59, and **20 timed out** | 1.1 |

Those are its last three steps, which ended after 700 s. A time limit stopped its checks 160 s later, and the output of the earlier steps, the giant transaction's too, was not kept.
The backlog took the p99 to 2.2 times that of the step before, against a target of 1.5. The largest tenants' p99 went from 0.6 to 9.8 s, and was 9.5 s afterwards.

## Memberships

On a third schema, with three users for each tenant, the table of memberships was taken for a parent. Tables were then stored by user, and some twice.
A parent is now refused if a hundredth of its sampled values repeat, where it took half, and the rule also holds for runs that queries ask for. Those tables are now stored by tenant, and the runs of 4M rows took 114 MB in place of 149.
