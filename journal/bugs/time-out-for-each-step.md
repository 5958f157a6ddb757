# Each step of a statement had a time-out of its own

**How it showed.** On an overloaded machine a read took 14.5 s under a `statement_timeout` of 8 s (seed 2147476 in [the checks](../promise-checks.md)).

**Cause.** The clock started anew for preparing a statement, for describing its portal, which starts the query, and for sending its rows. So a statement could take three times its limit. That run's record was not kept, so that this hit it is inferred. A search of the query path's waits found no other cause.

**Fix.** The steps share one time-out, which ends with `Execute`, `Sync` or each statement of a simple query, as in PostgreSQL. Time in which the server waits for the client's next message does not count, since some drivers prepare with `Flush` and run much later.

**Test.** `MessageFuzzTest.preparingAndRunningShareOneTimeoutAndTheNextStatementHasItsOwn`.
