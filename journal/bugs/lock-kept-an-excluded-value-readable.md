# Any role's lock kept a newly excluded value readable

**Found by** reading (a model), and by a tester (a model) whose `up --set` waited beside an open migration.

**How it showed.** While a transaction with DDL stayed open, or a role held a lock on the table, users went on reading what the operator had just excluded.

**Cause.** An exclusion reached the query nodes only with each table's new description, which waits for both.

**Fix.** With a new choice, capture's first tick lists what it leaves out (`ExcludedAhead`). Query nodes refuse that until the choice is in force, in SQL, cursors and Iceberg.

**Test.** `AsOfIT.noOpenTransactionKeepsANewlyExcludedValueReadable`.

**Cost.** Until its new description has come, `SELECT *` of such a table gets `42501`.

**The bucket.** The values still reached it until the lock was free. Once capture's descriptions wait for a lock, it now works out each table's description without what that list names (`LateExclusions.foresee`). An excluded table is closed instead: dropping it, the first try, let its name pass to a namesake. Copying those tables again would have been shorter, but any role's lock would then cost a copy. `up` still waits.

`LastingExclusionsTest.aLockKeepsNoNewlyExcludedValueFlowingToTheBucket` and `norDoesAnOpenMigration` failed before.
