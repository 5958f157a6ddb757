# Tests run in tiers

**Problem.** CI took 24 minutes. Maven starts a module only when those below it have passed their tests, so the tests formed a chain: dialect, query, then the cluster tests, with most cores idle.

| option | result |
|---|---|
| More forks in the one build | Tried in an earlier release: 20 to 25 minutes. The chain stays. |
| One pool of all test classes, in a last module | Balances best, but mixes class paths and working folders. Not built. |
| **Build once, then three Maven runs side by side** | 14 minutes on the same tests, on a machine that other builds held at a load of 100. The modules took 11:07, PostgreSQL's 6:50 and the clusters 11:32. |

With the tests of row security, functions and the other work of that release, the whole run took 16:43.

`OverloadIT` counted lateness as a known bug, so it could not fail. It now fails, and runs last and alone, where its limits of 15 and 30 s say something about the code and not about the other tests.

## The run grew to 26 minutes

At `97d640d5` it took 25:47 on 32 cores. A rebuild in its course cost it perhaps a minute. Lint and build took 4:28 with most cores idle. Then the machine was over nine tenths busy for 17 minutes, so only less work could help, not more forks.

| who | processor seconds, sampled every 2 s | of them in the optimising compiler, at least |
|---|---|---|
| The cluster tests' nodes and workers | 18,500 | 4,900 |
| PostgreSQL's servers | 4,500 | |
| The tests of `mirror/postgres` | 1,900 | 400 |
| Commands | 1,000 | |

| option | result |
|---|---|
| **Lint beside the tests,** into `target/lint` | The tests start after a plain build of about a minute. Lint takes 490 processor seconds. Its findings now come at the end. |
| **Only the quick compiler for the cluster tests' nodes** | `IndexIT`, `MaintainedIT` and `OwnViewsIT` together took 339 processor seconds in place of 637, once each on 8 shared cores. |
| The same for the modules' tests | Not tried. Their long loops gain from the optimising compiler, and it should meet the product's code somewhere. |
| Archives of classes for the nodes | Not tried. Roles differ in their object headers, so they would need several. |
| Fewer time zones in the tests' servers | Each new mirror surveys all of them, which was half of PostgreSQL's time in ten short tests. Not built, since the tests would no longer meet a real server. |

The quick compiler reorders less. Races that only the other one brings out can now show in the package `faults`, in the overload tier and in the modules' tests, but not where `SpreadIT` or `TenantOwnersIT` kill nodes.

**Ports.** `up` claimed a cluster's ports only until it ended, so another test could take those of a stopped node. The test's own process now holds them.
