# A failed `COMMIT` kept its views, and a read-only transaction wrote

**Found by** an independent tester (a model), who compared sessions with PostgreSQL.

**How it showed.** A deferred constraint of a temporary table failed a commit whose schema stayed. After a first query, `SET TRANSACTION READ ONLY` did nothing.

**Cause.** The views were committed before the companion. The session and the companion each copied the mode at the first query.

**Fix.** Only `Transaction` holds the mode, by PostgreSQL's rules, also for savepoints. A commit first runs the deferred checks, and then the views decide it.

**Test.** Dialogues under "Transactions" in `SessionsIT`, which failed before.

**Cost.** If the companion dies just after the views are stored, the commit succeeds, and the next use of a temporary table gets `58030`.
