# Short reads got `72000` on a node that had been cut off for long

**Found by** a check of the promises (a model), with the recorder `built-in` and the seed 130108.

**How it showed.** With a retention of 12 s, a query node was cut off for 24 s. Within 2 s of its return, four reads of `live` that had lasted 0.5 to 5.4 s got `72000`. No answer was wrong, and it recovered by itself. A run with five such cuts showed it again.

**Cause.** Cleanup keeps files for a read that begins on a version which was the newest half a retention ago. A node that cannot reach the version log lets reads begin on an older one, so that they go on through an outage of the store. When the store came back, such a read found its files deleted, and every deleted file was called "snapshot too old".

**Fix.** If the node stood on so old a version at any time within the last retention, a read that misses a replaced file gets `57P03`, as the node's other reads did during the cut. A read that outlasts the retention still gets `72000` from its own clock.

**Tests.** `AgreedReadsTest.aShortReadAfterALongCutIsNotTooOldThoughItsFilesAreGone`, and the two after it for what stays `72000`.

**Cost.** Those reads still fail, and must be run again. Making them wait for the version log would stop all reads in a long outage of the store.

**A new tester (a model) tried the fix.** Seed 130108 (other arguments than the first time; retention 12 s, 20 faults, 48,655 answers compared) passed. 11 reads got the new 57P03 "had fallen behind", and the checker found no early 72000 (all 51 came from the read's own clock). Tests were only added.
