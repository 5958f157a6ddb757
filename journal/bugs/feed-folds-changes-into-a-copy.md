# Changes ahead of a copy have no entries of their own

**Found by** an independent tester (a model), on [the change to feeds' gaps](gaps-in-feeds-were-separate-cases.md).

**How it showed.** A row was inserted, updated and deleted while its table was copied again, or while an unlogged table had the name of a dropped one. A reader got a `truncate` and the copy's inserts, with no entry for that row and no `72000`.

**Cause.** A copy drops changes to rows that it has not reached, since each row's `insert` must come first. A table that has yet to join the mirror has no feed.

**Judged not to be a bug.** The manual of 0.5.0 promises a `truncate` and an `insert` for each row, both for a new copy and for a name that passes on. It lists neither as a cause of `72000`, unless the reader missed entries of the name's last table. Replaying gives the table, and no entry that the feed ever had is skipped. A gap would stop those readers at each such migration, and at each reload through an unlogged table.

**What was wrong** is that the manual said "every change" without this limit, which matters to an outbox or an audit trail. It now states it.

**Tests.** `FeedTest.aReaderGoesOnThroughACopy` holds both cases to the manual.
