# Positions pass what a double holds

**Found by** a model, and listed as a known issue.

**How it shows.** After the restore of a backup that is 105 days old, positions lie past 2^53. A client that keeps one as a double rounds it. After an earlier, short skip, 78 days are enough.

**Cause.** `PositionShift` skips a billion positions for each second that a lost history may have run.

**Why no rule ends it.** A skip must pass all that the lost history can have reached, by its log and by its own skips. Both grow with its time, so the skip must too, and passes any limit in the end.
A lower rate would only move the day, and would let positions repeat after a history that 0.5.0 ran. The mirror itself keeps positions as 64-bit integers, so none of its answers is wrong.

**What is done.** Capture refuses the first skip that leaves less than 2^48 below 2^53, and says why. `postgres install` lets it go on, as it does for a former primary. Refusing for good would end the mirror, and in time the application's writes.

**Test.** `FeedTest.positionsPassWhatADoubleHoldsOnlyOnceTheOperatorHasAgreed`.
