# The first delete from each table without a key restarted the stream

**Found by** an independent tester (a model), in a record of clients' requests.

**How it showed.** With no fault, one transaction that deleted a row from each of 60 tiny tables stopped the whole mirror for minutes.

**Cause.** Capture resumed from the metalog to index a table's rows, one table at a time, and read the transaction again each time.

**Fix.** If the commit in hand has not yet changed the table, the mirror has all its rows, and they are indexed on the spot. Past `source.max_table_wait` the table is held, as for any other scan.

**Failed try.** That alone still took 1.4 s a table, since each lookup opened a reader of its own. `RecentReader` keeps one for 5 s.

**Left.** A table still costs one resume if its first delete ever follows an insert into it in the same transaction.

**Tests.** `RowSearchTest.smallTablesAreIndexedWithoutRestartingTheStream` counted 20 resumes before. `aSmallTablesIndexHasTheRowsOfTheTransactionThatNeedsIt` guards the condition.
