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

## Memberships

On a third schema, with three users for each tenant, the table of memberships was taken for a parent. Tables were then stored by user, and some twice.
A parent is now refused if a hundredth of its sampled values repeat, where it took half, and the rule also holds for runs that queries ask for. Those tables are now stored by tenant, and the runs of 4M rows took 114 MB in place of 149.
