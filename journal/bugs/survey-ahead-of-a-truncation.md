# A copy started over when it saw a truncation before the stream did

**Found by** a chance failure of `CopyTest.aCopyGoesOnWhilePartitionsThatItHasPassedAreDroppedOrTruncated`.

**How it showed.** One partition was dropped during a table's copy, and another was truncated just after. The copy began again.

**Cause.** After the drop, the copy surveyed the table anew. The partition at which it stood had a new file, and the stream had not yet brought the `TRUNCATE`, so the copy took it for a rewrite.

**Fix.** The copy of a table with a key gives up only once the stream has brought every commit that the survey saw.

**Test.** `CopyTest.aCopyThatSeesATruncationAheadOfTheStreamGoesOn`, which failed before on PostgreSQL 15 and 18.

The older test had been made to pass by putting its `TRUNCATE` before its `DROP`. A model that did not write that judged it an easing, since it hid this bug. The test now runs both orders.
