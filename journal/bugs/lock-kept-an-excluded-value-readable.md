# Any role's lock kept a newly excluded value readable

**Found by** reading (a model), and by a tester (a model) whose `up --set` waited beside an open migration.

**How it showed.** While a transaction with DDL stayed open, or a role held a lock on the table, users went on reading what the operator had just excluded.

**Cause.** An exclusion reached the query nodes only with each table's new description, which waits for both.

**Fix.** With a new choice, capture's first tick lists what it leaves out (`ExcludedAhead`). Query nodes refuse that until the choice is in force, in SQL, cursors and Iceberg.

**Test.** `AsOfIT.noOpenTransactionKeepsANewlyExcludedValueReadable`.

**Cost.** Until its new description has come, `SELECT *` of such a table gets `42501`.

**Still open.** The values reach the bucket until the lock is free, and `up` waits as long. Ending the holder's session is not Tidewater's to do.

**Expected to fail.** `LastingExclusionsTest.aLockKeepsNoNewlyExcludedValueFlowingToTheBucket`. A lock on another table is enough.
