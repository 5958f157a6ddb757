# The baseline

Later versions are measured against commit `7b8dd97`, the first on which the main job ran from start to finish.

`tidewater bench --start-rows 10M --warm-up 15s --duration 30s`, at 25,000 commits/s with 200 analysts, on an otherwise idle 32-core
AMD EPYC virtual machine:

| run | acknowledged | commit p50, p99 | dashboard p50, p99 | staleness p99 | cores: source, capture, apply, query, store, clients |
|---|---|---|---|---|---|
| 1 | no figures: see below | | | | |
| 2 | 100% | 76, 912 ms | 69, 136 ms | 1.36 s | 9.8, 0.83, 1.20, 5.3, 3.6, 4.3 |
| 3 | 100% | 839, 1,578 ms | 69, 134 ms | 1.40 s | 10.0, 0.88, 1.20, 5.4, 3.5, 4.4 |

In runs 2 and 3 all 600 checked answers were right, `verify` passed, and the mirror was fresh at the full rate. Both missed one gate,
the commit p99 of 100 ms, so by the benchmark's rule neither counts. Run 1 ended without a report after about as long as the others.
Its error was not kept, so its cause is unknown. The likeliest is that `verify`, which then took 35 s, outlasted the 30 s for which
replaced files are kept. The benchmark now reports its figures even when the final checks fail.

## What we guessed wrong

- We expected queries to be the hard part, and scans to set the p99. All five panels had nearly the same median, 67 to 72 ms, which is
  the two store round trips of the head check. The gate that failed belonged to the stand-in source.
- The first attempt ran beside compilers and other clusters, at a load average of 76. It reached 10,000 commits/s with the source
  using under 3 cores: a commit waits for a sync, so a busy disk caps the rate long before the processors do.
- `verify` seemed bound by rows, at 0.8M a second. It was reading 60 tables one after another, each waiting for the store.
