# S10: queries that nothing stops

**Found by** the search of 0.3.0, by models that read and ran it.

**How it showed.** A time-out, a cancel or a closed connection did not end a `LIKE` with several `%`, one long call of a function, a translation, DuckDB's planning,
or the last steps of a maintained answer. A shape's build went on after its table was dropped.

**Cause.** Only scans and DuckDB's loop over chunks looked for a stop.

**Fix.** Whatever computes in Java reports its steps to its `Work`, which looks for a stop every few thousand.

| where | now |
|---|---|
| Constants, translation, maintained answers | They run as the statement's work. So does the wait for another session's translation of the same text. |
| A function that DuckDB calls | It finds its connection through the client context, on any thread, and heeds that one's interrupt. The wait for a turn for large calls does too. |
| `LIKE` | DuckDB tries each place for each `%`. Patterns for which that can multiply go to our own matcher, which never goes back past the last `%`. |
| Regular expressions | An empty look-ahead follows each choice, so that backtracking which reads nothing is counted too. |
| `translate`, `replace`, splitting, trimming, finding instants in text | The first and last are linear. The others can be stopped within a search. |
| DuckDB's planning, and its own functions | Nothing can interrupt them. So a query of over 16 `SELECT`s or 256 kB runs in the worker, and the node waits only 2 s for a stopped query. After 15 s the worker ends itself, as before. |
| A build | It looks twice a second for a changed schema, and is dropped if nobody runs its statement or it takes 100 times what was paid for it. |

**Tests.** `StatementLimitsTest`, `ShapeLimitsTest`, `ScalarFunctionTest`, and `QueryEngineTest.aClientDoesNotWait…`. They failed with the stops switched off, but for two cases of a time-out in the worker. `ScalarFunctionTest` covers those.
The regular expression of `StatementLimitsTest`, called directly without the look-aheads, had not ended after 20 s.
The limit on a build's time and the count of `SELECT`s have no test of their own.

**Outside checks.** `query-cannot-be-stopped` and `shapes-ignore-timeouts` held, and so did the case `planning-can-be-stopped` of `sql-hangs`.

**Costs.** A `LIKE` with two or more `%` before its end is matched in Java, which is slower, unless it is a constant without `_` or an escape.
A query that DuckDB cannot stop still costs the worker its life, and with it other sessions' results that had begun to leave.

**Tried to break it.** The three outside checks held again. After 884 time-outs and cancels, and about 400 cut connections, among up to 60 clients, no query was left running or queued, and the worker had not restarted.
How soon each stopped was not measured: the machine's load was about 200.
