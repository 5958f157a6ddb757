# A lost slot went unreported for a table that came back after the new copy

**Found by** an independent tester (a model), on feeds.

**How it showed.** While the slot was lost, a table got a row and was then dropped or made unlogged. It came back after the new copy, and its feed's reader got only a `truncate`.

**Cause.** Only the tables of that copy were marked. A vacant name kept its last published entry as the last that it ever had.

**Fix.** A loss of the log also counts as an entry of every vacant name (`Handovers.afterLosses`).

**Test.** `FeedTest.aLostSlotStopsTheReadersOfATableThatComesBackAfterTheNewCopy`.
