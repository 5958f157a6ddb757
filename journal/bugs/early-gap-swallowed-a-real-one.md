# A new table's early gap hid the entries that its name had lost

**Found by** an independent tester (a model), on feeds.

**How it showed.** A table was built and updated during its first copy, and then took the name of a dropped one. A reader of that name who was at 0, or went by time, missed the dropped table's entries with no `72000`. So it did if the table was loaded unlogged. Release 0.5.0 gave the error.

**Cause.** The update leaves a gap before the feed's beginning, which stops neither reader. `FeedGaps` joined the name's real gap into it, and kept the kind of whichever ended later.

**Fix.** A joined gap is a real one if either was. It keeps that one's time.

**Cost.** Iceberg's readers whose position lies between the two ends are now refused, as those in SQL already were.

**Tests.** `FeedBoundsTest.aNamesakeWithAnEarlyGapOfItsOwnStillTellsOfTheFormerTablesEntries`, and `FeedTest.aReaderIsToldOfTheFormerTablesEntriesThoughItsNamesakeBeganLate`.
