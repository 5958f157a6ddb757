# A runaway query could end the worker, and other sessions' open results with it

**Found by** `QueryEngineTest.stringsThatRunAwayWithinAChunkSpareAnOpenResult`, which failed once on a loaded machine: the worker ended itself in `WorkerMemory.enforce`.

**Cause.** The worker's bound is a limit on what it maps, set to what is mapped plus what it may still fill. That holds only while little is mapped and empty.
DuckDB's jemalloc maps ahead in growing steps, and never unmaps. After one runaway, a worker with a bound of 1.6 GB had 3.9 GB mapped, which a query can fill without asking the kernel.
That this is what ended the worker in that run is inferred: eight runaways in a row did not repeat it.

**Fix.** The worker starts with jemalloc's `retain:false`. After each of eight runaways it then had at most 300 MB mapped, and 174 MB resident where it had kept 1.6 GB.

**Test.** That test now also requires that the mappings go.

**Cost.** Memory that jemalloc gives back is mapped anew, and not only touched anew.
