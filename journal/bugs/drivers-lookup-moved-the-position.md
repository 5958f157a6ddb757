# A driver's own lookup moved the reported position

**Found by** CI, where `HistoryIT` called one of the portal's answers wrong. The run kept no details, so the cause was found by repeating its last step.

**How it showed.** About one run in ten, with more analyses than the test asks for, had an analyst's answer that lacked the newest commits. Each such answer had an `interval` column. Replaying the commits one by one showed that it was right for a position some hundred commits before the reported one.

**Cause.** pgjdbc asks `pg_catalog` about a type such as `interval`, `uuid` or `jsonb` when the application first reads such a column on a connection. That query was a new read, and set `tidewater.position`. A program that read its rows and then the position got a later one. Its other panels then disagreed under `as_of`, or it took a feed as read too far.

**Fix.** A query of `pg_type` that names nothing outside `pg_catalog` leaves the reported position as it is, unless it calls `tidewater_position()` or `tidewater_commit_time()`. The benchmark and `HistoryIT` are unchanged.

**Failed tries.** The first suspect was the passing of join values between scans, since every wrong answer came from one template with three tables. 12,000 comparisons with a join of two tables, inside `REPEATABLE READ` blocks, found nothing: a block has one position. The first fix spared every query of the catalogs. That broke the recorder of the promises, which reads `information_schema.columns` and then its position, as other programs may.

**Test.** `ReadsTest.aDriversOwnLookupsLeaveThePositionOfItsResult`, which fails without the fix. With most analyses given an `interval` column, the repeated step had a wrong answer in all of three runs before the fix, and in none of six after it.

**Cost.** One remembered test for each plan. A program that wants the position of a query of `pg_type` must select `tidewater_position()` in it.
