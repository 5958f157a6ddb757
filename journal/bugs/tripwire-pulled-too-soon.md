# Unseen DDL could be noticed one commit late

**Found by** reading the code (a model). It was a known issue without a test.

**How it showed.** With a PostgreSQL 18 process stopped by a debugger in `AtEOXact_Inval`, another session saw its new column while a tripwire still had its old plan.

**Cause.** A commit is visible before its invalidations are sent.

**Fix.** A look waits for such transactions, which `ending_ddl` finds in `pg_locks`. It named the stopped one, and none once that had gone on and tripped the wire.

**Test.** `HiddenDdlTest.ddlCountsAsEndingOnceItIsVisibleAndUntilItHasGivenUpItsLocks` tests that function. Capture's wait has no test, since only a debugger can hold a process there.

**Cost.** [One more query](../hidden-ddl.md#a-commit-that-is-not-yet-visible) at each look.
