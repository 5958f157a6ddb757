# The source refused a pool's prepared statements

**Found by** the benchmark, while the cost of the fixes was measured.

**How it showed.** At the peak, 0.7 to 1% of commits got `53200`, "no memory to keep this prepared statement", in each of six runs. The gate allows 1%. No release had it.

**Cause.** The fix of [C5](c1-c2-c4-c5-memory-that-nothing-counts.md) adds up a session's statements. On the source each was charged for its whole plan, although 1,250 connections share one.

**Fix.** A statement with parameters and at most 16,384 characters holds its plan weakly, and is charged for its text. The plan counts once, in the cache, and is made again if it has left it.

**Test.** `SmallHeapTest.aPoolWithTheSameStatements` gets that error without the fix. It also runs a statement whose plan has left the cache. Three runs of the benchmark then had every commit acknowledged.

**Cost.** Once the texts in use pass the cache's 2M characters, statements are parsed again.

**Tried to break it.** Six prepared statements ran across added and dropped columns, renames and recreated tables, with the cache flooded by 4.5M characters in between. All 54 outcomes were PostgreSQL's. Under a heap of 512 MB, 300 connections kept 20 statements each. The peak was not run.
