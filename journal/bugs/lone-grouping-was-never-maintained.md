# A large grouping on a quiet node was never maintained

**Found by** an independent tester (a model), on dashboards.

**How it showed.** A statement whose scan took 117 ms was charged 1.7 ms, so its shape was due only after hundreds of runs, and `scan_seconds` was wrong. Its answers were right.

**Cause.** A query that has its node to itself groups on other threads, and only its own thread's time was counted.

**Fix.** `HelperTime` adds theirs.

**Test.** `HelperTimeTest` has the counting. Whether a query is alone depends on the machine's load, so only the tester's script shows it on a node.
