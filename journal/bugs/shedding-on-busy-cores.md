# A query node on starved cores sent its clients away

**How it showed.** A recorded run with no fault lost 14 connections, on a large machine that many shared.

**Cause.** No peer covers for a node while its machine is nine tenths busy, and that should have applied. But the load came from Java, which counts all the machine's cores, also those that the process may not use.
With three cores of 32 kept fully busy, and a process confined to them, Java gave 0.58 to 0.64. The run was not repeated, so this is the likely cause and not a proven one.

**Fix.** `OwnCores` reads the load of the allowed cores, and the higher figure counts. It gave 1.00 in the same trial.

**Test.** `OwnCoresTest`.
