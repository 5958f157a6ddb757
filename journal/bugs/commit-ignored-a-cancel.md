# A `COMMIT` with deferred checks could not be cancelled

**Found by** an independent tester (a model), on waits that cannot be stopped.

**How it showed.** A commit that checked a temporary table's deferred foreign key ran on for minutes after a cancel request.

**Cause.** A commit must report its true outcome, so none of it watched the client.

**Fix.** `Session.workBeforeCommit` runs those checks first, as a statement. Only the step that decides cannot be cancelled.

**Test.** `SessionsIT.aTimeOutEndsTheDeferredChecksOfACommit`.

**Cost.** One more round trip to the companion in a commit that wrote there. Unlike in PostgreSQL, `statement_timeout` covers the checks.
