# DDL that waited for a lock hid the unseen DDL ahead of it

**Found by** reading the code (a model). It was a known issue without a test.

**How it showed.** While capture was behind, a table was rewritten under `event_triggers = off` as its `DROP TABLE` waited. The old values were served between the two commits. Renames, new columns and new keys were hidden likewise.

**Cause.** A statement reports what it found by a snapshot from before its wait.

**Fix.** It also reports who replaced the rows of the catalog that it overwrote. The table is [closed between the two commits](../hidden-ddl.md#what-nobody-can-tell).

**Test.** `HiddenDdlTest.ddlThatWaitedForTheLockHidesNothing`, which fails without the fix.

**Cost.** Two ordinary statements in one queue that change the same column can close their table between their commits. Nothing is read again.
