# A table was served under names that it had given up

**Found by** reading the code (a model). It was a known issue without a test.

**How it showed.** After a rename under `event_triggers = off`, the old name of a table or column answered until capture had read the rest of the log.

**Cause.** Capture only asked for a new description. If other DDL on the table was on its way, it did not compare the names at all.

**Fix.** The table is closed until a description has its names.

**Test.** `HiddenDdlTest.aTableIsNotServedUnderNamesThatItHasGivenUpAndIsNotCopiedForThat`, which fails without the fix.

**Cost.** Reads get `55000` meanwhile.

**Left.** The new name is unknown until then, so it does not hide a namesake later on the search path. `theNewNameOfATableHidesItsNamesakesAtOnce` is marked `@KnownBug`. Listing it in `AwaitedNames` until the description comes has not been tried.
