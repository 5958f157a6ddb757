# The first delete from each table without a key restarted the stream

**Found by** an independent tester (a model), in a record of clients' requests.

**How it showed.** With no fault, one transaction that deleted a row from each of 60 tiny tables stopped the whole mirror for minutes.

**Cause.** Capture resumed from the metalog to index a table's rows, one table at a time, and read the transaction again each time.

**Fix.** If the commit in hand has not yet changed the table, the mirror has all its rows, and they are indexed on the spot. Past `source.max_table_wait` the table is held, as for any other scan.

**Failed try.** That alone still took 1.4 s a table, since each lookup opened a reader of its own. `RecentReader` keeps one for 5 s.

**Left.** Another tester (a model) found no wrong row in 27 random rounds, and the first case took 8.7 s, though 46 tables were held briefly. Two forms still stopped the mirror, at a load of 200 to 300:

- A transaction that inserts into each table before it deletes still costs a resume for each: 158 s for 60 tables. `RowSearchTest.soAreThoseThatTheTransactionHasInsertedInto` is marked as a known bug.
- With one commit for each table, each waits for the last commit to be published: 37 s for 60 tables. That has no test.

Neither was tried. The first could hold its tables after one resume. The second could use an older snapshot for a table that has not changed since.

**Tests.** `RowSearchTest.smallTablesAreIndexedWithoutRestartingTheStream` counted 20 resumes before. `aSmallTablesIndexHasTheRowsOfTheTransactionThatNeedsIt` guards the condition.
