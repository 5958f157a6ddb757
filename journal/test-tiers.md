# Tests run in tiers

**Problem.** CI took 24 minutes. Maven starts a module only when those below it have passed their tests, so the tests formed a chain: dialect, query, then the cluster tests, with most cores idle.

| option | result |
|---|---|
| More forks in the one build | Tried in an earlier release: 20 to 25 minutes. The chain stays. |
| One pool of all test classes, in a last module | Balances best, but mixes class paths and working folders. Not built. |
| **Build once, then three Maven runs side by side** | 14 minutes on the same tests, on a machine that other builds held at a load of 100. The modules took 11:07, PostgreSQL's 6:50 and the clusters 11:32. |

With the tests of row security, functions and the other work of that release, the whole run took 16:43.

`OverloadIT` counted lateness as a known bug, so it could not fail. It now fails, and runs last and alone, where its limits of 15 and 30 s say something about the code and not about the other tests.
