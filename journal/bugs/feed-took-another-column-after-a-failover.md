# After a failover, a feed's old entries showed another column's values

**Found by** an independent tester (a model), on failovers.

**How it showed.** Two columns swapped names before capture was back. Older entries then gave dollars as the column of cents.

**Cause.** Whenever the history might have changed, a new copy paired its columns with the old ones by name alone.

**Fix.** In a table that has kept its oid, name and number must both agree. Older entries of any other column get `22000`.

**Test.** `HistoryTest.oldEntriesDoNotShowAColumnThatTookAnothersNameDuringAFailover`.
