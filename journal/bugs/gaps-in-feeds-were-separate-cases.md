# A feed knew only its last missing entry, and not every cause of one

**Found by** an independent tester (a model), on feeds.

**How it showed.** A reader got no `72000` for the time in which its table was withheld or unlogged, nor after a held table was dropped and created again. A window that ended before a gap got one needlessly. Through Iceberg, nobody was told of skipped positions.
After a lost slot and a restart, a namesake showed a dropped table's entries.

**Cause.** Each cause had its own path to one position, with no start. A feed passed by name whenever the server had restarted.

**Fix.** `FeedGaps` holds every span with both ends. SQL refuses a filter that may pass an entry of one, and Iceberg gets a failing file for each. Capture marks any table that leaves with changes undelivered, and the gap lasts until its name is taken. A feed passes by name only into another database, as from a dump.

**Tests.** `FeedTest.theTimeInWhichATableWasOutOfTheMirrorIsAGap` and `aLostSlotStopsEarlierReadersAndGivesNoFeedToANamesake`, and `HeldTableTest.soDoesANamesakeOfATableThatWasDroppedWhileItWasHeld`.

**Undone.** A failing file for each skip [stopped readers after plain restarts](iceberg-feeds-failed-after-a-restart.md).
