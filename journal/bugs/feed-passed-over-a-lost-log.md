# A feed's reader passed over a lost slot or a restored bucket unwarned

**Found by** an independent tester (a model), on restores. Reading (a model) found the namesake and the table in doubt.

**How it showed.** A payment that was made and removed in the lost stretch never reached the reader, who got only the new copy's `truncate` and inserts.
A table that was dropped and created again meanwhile also had the old one's entries. And a table that awaited its comparison was closed, while its feed answered without the change.

**Cause.** The feed passed to the new copy as if nothing lay between, and by name if no identity matched. The check for doubt left feeds out.

**Fix.** The commit of such a copy marks all before it as incomplete (`Handovers.loseLogBefore`). A feed passes by name only if the history may have changed. The feed of a table in doubt gets `55000`.

**Tests.** `FeedTest.aLostSlotStopsEarlierReadersAndGivesNoFeedToANamesake` and `DoubtedFeedTest`.

**Cost.** A reader that only keeps state now gets `72000` too.

**What stays.** After a restart of PostgreSQL, a namesake cannot be told from a restored dump.
