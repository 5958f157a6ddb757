# After a restore with the built-in source, a query node served an older position

**Found by** an independent tester (a model), on restores.

**How it showed.** Until the source had skipped its positions, a feed's reader got no rows and no `72000` for a position that the restore had lost.

**Cause.** Nodes kept their `HighestPosition` only beside PostgreSQL.

**Fix.** They always keep it, so reads get `55000` until the mirror has passed it. The source [asks for it too](built-in-source-cannot-refill.md).

**Test.** `RestoreIT.theBuiltInSourceSkipsPositionsAfterARestoreAndOnlyThen`.
