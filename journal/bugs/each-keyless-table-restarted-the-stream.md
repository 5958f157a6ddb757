# The first delete from each table without a key restarted the stream

**Found by** an independent tester (a model), in a record of clients' requests.

**How it showed.** With no fault, one transaction that deleted a row from each of 60 tiny tables stopped the whole mirror for minutes.

**Cause.** Capture resumed from the metalog to index a table's rows, one table at a time, and read the transaction again each time.

**Fix.** If the commit in hand has not yet changed the table, the mirror has all its rows, and they are indexed on the spot. Past `source.max_table_wait` the table is held, as for any other scan.

**Failed try.** That alone still took 1.4 s a table, since each lookup opened a reader of its own. `RecentReader` keeps one for 5 s.

**Left.** Another tester (a model) found no wrong row in 27 random rounds, and the first case took 8.7 s, though 46 tables were held briefly. [Two other forms](waits-for-keyless-tables-added-up.md) still stopped the mirror.

**Tests.** `RowSearchTest.smallTablesAreIndexedWithoutRestartingTheStream` counted 20 resumes before. `aSmallTablesIndexHasTheRowsOfTheTransactionThatNeedsIt` guards the condition.

**Two older tests had become empty,** since their delete no longer asked for a resume: `RecoveryTest.aJobThatMakesNewTablesStartsNoOtherCopyOver` and `UncommittedRowsTest.theyStayOutOfAnIndexThatIsBuiltMeanwhile`. Both passed with the hold that they guard taken out. With an insert before the delete, both fail without it.
