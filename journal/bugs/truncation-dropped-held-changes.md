# A truncation dropped a held table's changes from its feed

**Found by** an independent tester (a model), on feeds.

**How it showed.** A hundred commits inserted into a held table, which was then truncated. Its feed had the truncation and none of the inserts, and no reader got an error.

**Cause.** A hold shares its code with copies, and a truncation ends a copy, since nothing is left to read. The waiting changes went with it.

**Fix.** The truncation waits in line behind them.

**Test.** `HeldTableTest.aTruncationComesAfterTheHeldChangesInTheFeed`.

**Cost.** A truncation no longer opens a held table at once.
