# The test of a resting shape raced its reader's patience

**Found by** CI, at a load of 300.

**How it showed.** `SpansTest.aShapeThatRestsTakesInAllItMissedWhenItIsAsked` waited in vain for twenty answers from the shape. With 32 busy loops on its four cores it failed again: of 17 rounds, each of about 3 s, the shape answered 2. It was never dropped, and all answers were right.

**Cause.** The test was wrong, in two ways.

- A resting shape catches up when it is asked, here with about 40 ms of processor time. A read waits 100 ms for that and then scans, as it should. So the test needed twenty wins in a race against the wall clock.
- All its rounds had to fit into one wait of 60 s, which is only meant to end a hang.

That a query's work now includes its helper threads played no part: a scan counted as at most 66 ms, so the patience was at its floor.

**Fix.** The test's clock shows only the time that it skips, so a read waits until the shape has caught up. A rest no longer ends by itself, so only the read can end it. Each of the twenty answers has its own wait. The seed, the changes and the comparison with a scan are the same. Under the same load, every run after the build came from the shape.

**Failed try.** Waiting for the shape to rest before each round hangs: one that must be rebuilt for a batch waits until that is served, and does not rest.

**Test.** The same one. It fails if `Upkeep.reaching` does not wake the shape.
