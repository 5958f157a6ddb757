# Changes during a copy were missing from the feed, with no error

**Found by** an independent tester (a model), on [the change to feeds' gaps](gaps-in-feeds-were-separate-cases.md).

**How it showed.** A row was inserted, updated and deleted while its table was copied again, while an unlogged table had the name of a dropped one, or while a new table waited for another's open `CREATE TABLE`. A reader got the copy's inserts, with no entry for that row and no `72000`. So it was after an unannounced `ALTER PUBLICATION … DROP TABLE`.

**Cause.** A copy drops changes to rows that it has not reached, since each row's `insert` must come first. And the log has no changes of a table outside the publication. Neither left a gap. At first this was judged to be no bug, since replaying gives the table. But an outbox loses events.

**Fix.** `FoldedChanges` leaves a gap for any update or delete during a copy, and for inserts that are truncated or dropped before it ends. A table that joins the publication says whether earlier transactions may have written to it. If the table has never been open, the gap lies before its feed, so that a reader who starts at 0 gets the copy.

**The try to break it.** A tester (a model) found three holes. `live` did not see a gap that apply still lacked, since it folded pending definitions only for new or renamed tables (`MirrorFollowerTest.aGapInAFeedCountsBeforeItIsApplied`). And the change that itself starts a copy, such as a first `NaN`, left no gap (`FeedTest.aReaderIsToldOfTheChangeThatStartsACopy`). A table that joined during the mirror's first copy was exempt, like those that the mirror began with (`aReaderIsToldOfALateTableWhileTheFirstCopyGoesOn`). All are fixed.

**Rejected.** Passing every change on. The log has no old row for the first change of a row that the copy lacks, and nothing at all of an unpublished table.

**Cost.** A reader gets `72000` after a new copy beside updates or deletes, even if the copy had reached their rows. It then reads the table, which is as much as the copy's inserts. A quiet or append-only table's readers go on as before.

**Tests.** `FeedTest.aReaderIsToldOfRowsThatCameAndWentDuringACopy` and `aReaderIsToldOfTheTimeInWhichATableWasNotPublished`. `aReaderGoesOnThroughACopy` has the cases without a gap.
