# A new copy of a held table left a silent gap in its feed

**Found by** an independent tester (a model), on feeds.

**How it showed.** Twenty commits waited for a held table. Then it got a new column, or capture was killed. Its feed's reader got the new copy, but neither those commits nor an error.

**Cause.** The new copy dropped what waited, and took over the feed as if it were complete.

**Fix.** Such a copy has the attribute `LostLog.OF_TABLE`, on which `Handovers` marks the entries before it as incomplete. After a resume, the bookmark tells which tables were held.

**Test.** `HeldTableTest.aNewCopyThatDropsHeldChangesStopsTheFeedsEarlierReaders`.

**Cost.** Readers get `72000` even if nothing waited.
