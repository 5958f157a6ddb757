# Rows of an open transaction changed what later commits did

**Found by** an independent tester (a model), by reading the code for large transactions and then aiming at it.

**How it showed.** With default settings and no fault, and for good:

- After a bulk load beside one update, deleted rows of a table without a key stayed, and updates doubled rows.
- Large values that were rolled back were served.
- A large commit just after a hold was applied before the older, held changes. An update was lost, and a deleted row came back.

**Cause.** Whether a table could take rows ahead of their commit was asked at the first row. Later rows shared the code of committed ones, so once the table was indexed or tracked they went into the index or the recent values, and no abort took them out. The commit asked only part of the question again.

**Fix.** `MirrorWriter.Early` writes to its chunks alone. The commit asks the whole question again, and `MirrorWriter` notes every table that has changes waiting, where callers had to tell it before. If the answer is no, the transaction is read again whole.
An index that 0.5.0 left on disk is [checked against the mirror](upgrade-closed-tables-without-a-key.md).

Reading again was a resume, which loses held tables and some copies, and [the rule for rollbacks](stream-skips-rows-after-a-rollback.md) makes it commoner. Now only the slot's reader starts again.

**Tests.** Each case of `UncommittedRowsTest` fails on 0.5.0, on PostgreSQL 15 and 18. `SeededTransactionsTest` draws such histories, and failed on 0.5.0 in 9 runs of 12. `JournaledMapTest` has the old index.

**Cost.** One insertion into a small hash set for each row of a small transaction.
