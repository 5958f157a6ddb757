# A change of type in an empty table threw away its feed

**Found by** two testers (models), of the clients and of the latest fixes.

**How it showed.** An outbox had 100 inserts and 100 deletes. After `numeric(10,2)` became `numeric(12,4)`, its feed was one `truncate`.

**Cause.** To spare a refill of nothing, capture dropped an empty table and created it under a new id.

**Fix.** The column takes its next id as in any table, and awaits no refill.

**Test.** `RareFormsIT.theFeedOfAnEmptyTableOutlastsAChangeOfType`, which failed without the fix.

**A new tester (a model) tried `0cdc3681`.** Both first cases pass on 15. On 18, 11 ways to empty and retype (one transaction, TRUNCATE, during a refill, rolled back, NOT NULL) were right in live and applied, and PyIceberg's counts agreed. A table without a key, or a retyped key column, is still copied again and loses its feed.

**That stays so.** A feed's files are sorted by the key, and a table without one has its rows indexed by their content, so neither outlasts a new type. It is the new copy that the manual describes for a table with rows. A reader is told: the feed begins with a `truncate`, and `oldest_position` moves past the lost entries. `FeedTest.norDoesThatOfAnEmptyTableWhoseRowsAreToldApartByARetypedColumn` checks both.
