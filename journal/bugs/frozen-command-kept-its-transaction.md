# A frozen command kept its transaction and locks

**Found by** a tester (a model), reading [the fix for a paused capture node](paused-capture-kept-a-queued-lock.md). Another then showed it on real clusters: a paused audit held log and vacuum after a takeover, and a paused `check` held the slot until the guard refused writes.

**How it showed.** `postgres install`, `uninstall`, `check` or `verify` was suspended, or lost its link. Its session stayed idle in a transaction without limit. `verify` held vacuum back, and the others held locks on Tidewater's own tables, for which the application's DDL waited.

**Cause.** Every connection switched the server's time-out off, and only some of capture's set one again.

**Fix.** Every connection has the limit of 15 s, and the separate settings went. The transactions that wait for work elsewhere, as `verify`'s does for its readers, send an empty query each second. `uninstall` also limits its idle session, whose lock keeps capture out.

**Cost.** A command that was suspended for over 15 s fails, and must be run again.

**Test.** `AbandonedTransactionTest`.

**Tried on real clusters.** `verify` was suspended while its slot waited for a writer. Once that had committed, PostgreSQL 15 and 18 ended the session and its slot by themselves.
