# `postgres_fdw` could not scan over 32 partitions

**Found by** an independent tester (a model), on clients.

**How it showed.** A count over 36 foreign partitions got `54000`.

**Cause.** A limit of 32 cursors stood in for counting their memory, and `postgres_fdw` keeps each until its query ends.

**Fix.** Cursors are charged, and a session may have 1,000. One that has been read to its end lets go of its result.

**Tests.** `SessionLimitsTest.aSessionMayHaveHundredsOfCursors` and `aCursorThatHasBeenReadToItsEndHoldsNoResult`.
