# A failover closed a paused `applied` to users

**Found by** an independent tester (a model), on failovers.

**How it showed.** Every table gave `55000` until apply resumed.

**Cause.** The record knew no relation of another history.

**Fix.** There a table goes by its namesake's entry, if neither is restricted.

**Test.** `AccessRecordTest.acrossADumpATableIsKnownByItsName`.

**Cost.** Restricted tables and functions stay closed at such positions: a policy's oids and column numbers may mean others.
