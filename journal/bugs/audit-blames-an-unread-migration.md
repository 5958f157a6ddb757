# The audit blamed a table after an ordinary migration that capture read late

**Found by** a tester (a model) who read the fix of [W12](w12-small-silent-differences.md). No release had it, and it gave no wrong answer.

**How it showed.** While capture was down, a column was added with a default, the default was dropped, and `VACUUM FULL` or `CLUSTER` followed. The audit reported a difference and the whole table was copied. So it was after `DROP FUNCTION … CASCADE` took a new column's default.

**Cause.** A new or changed column counted as damage unless the last writer of its row in the catalog had a receipt. Those statements write that row and leave none. By reading, the same held for a `GRANT` under a savepoint, and for an enum's labels when one is added there and all are numbered anew.

**Fix.** A receipt lists the columns that its transaction had written, or the labels that it renamed. An unread receipt explains those, whoever wrote their rows later. So no list of such statements is needed, and DDL on one column still hides no unseen DDL on another.

**Test.** `MigrationTest.unreadDdlIsNotBlamedOnceAStatementWithoutANoticeHasWrittenTheSameRowOfTheCatalog` failed before, on 15 and 18. `unreadDdlDoesNotHideWhatWentUnseenBeforeIt` is unchanged.

**Cost.** Receipts have the new column `written`, and each notice reads its table's columns once more.

**Tried to break it.** Twelve migrations ran on 18 while capture was down. The rows were right, and the audit blamed no table.
