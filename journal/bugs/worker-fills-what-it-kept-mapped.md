# A runaway query could end the worker, and other sessions' open results with it

**Found by** `QueryEngineTest.stringsThatRunAwayWithinAChunkSpareAnOpenResult`, which failed once on a loaded machine: the worker ended itself in `WorkerMemory.enforce`.

**Cause.** The worker's bound is a limit on what it maps, set to what is mapped plus what it may still fill. That holds only while little is mapped and empty.
DuckDB's jemalloc maps ahead in growing steps, and never unmaps. After one runaway, a worker with a bound of 1.6 GB had 3.9 GB mapped, which a query can fill without asking the kernel.
That this is what ended the worker in that run is inferred: eight runaways in a row did not repeat it.

**Fix.** The worker starts with jemalloc's `retain:false`. After each of eight runaways it then had at most 300 MB mapped, and 174 MB resident where it had kept 1.6 GB.

**A second cause.** With that alone the test still failed once in 30 runs, at a load of about 200. With the bound cut to 330 MB and ten at once, it failed 3 times in 80.
Where a reason was seen, the JVM had been refused memory, in both crash logs for its compiler. A runaway can map right up to the limit, or past one that is being lowered.
So the kernel's limit now lies 128 MB beyond the bound, and is pulled in once the bound is passed. That left 1 failure in 100, in growing the code cache, which now starts larger.

**Test.** That test now also requires that the mappings go, and fails with `retain:true`. It then passed 30 of 30 runs, four at once, at a load of 200 to 270. With the small bound it passed 100 of 100, at a load of about 130.

**Costs.** Memory that jemalloc gives back is mapped anew, and speed was not measured. The worker may hold 128 MB more, and starts with a larger code cache.

**Left as it is.** The kernel cannot tell the JVM from DuckDB, so a worker that gets no processor time at the wrong moment can still end. Its open results then fail with an error.

**Options that lost.** A limit on address space would count the 4 GB that each link maps. Not lowering the limit by small steps still let the compiler be refused.

**Tried to break it.** On a cluster, eight runaways ran beside a cursor on a join, up to three at once. Each got `53200`, joins between them were right, and the cursor gave all its 2M rows.
