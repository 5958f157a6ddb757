# A table's first copy folds changes, and some readers are not told

**Found by** an independent tester (a model), on feeds. Two fixes were built and run, and [the second was later kept](holds-and-first-copies-are-gaps.md).

**How it shows.** A row is inserted and deleted before its table's first copy has ended. A reader with an earlier position gets `72000`. One who starts at 0, goes by time or reads through Iceberg gets the copy's rows, and no error.

**Cause.** Changes are dropped until the copy starts, and the gap that they leave counts as older than the feed. Once the copy of a table with a key has started, such rows do get their entries.

**First try: give the entries.** The decoder started the copy of a new table with a key at its first change, without waiting for its turn. Each table below had the row 1, and then row 7 came and went.

| table | row 7 in its feed | why |
|---|---|---|
| With a key | Its `insert` and `delete` | |
| Without a key | Nothing | Such a copy was not started early. A `delete` needs the `_row_id` of a stored row, and the table has none yet. |
| It gets its key after row 7 has gone | Nothing | The same. |
| With a key, created while another open transaction had created a table | Nothing | The table was not yet published, so PostgreSQL's stream has none of its changes. |

So it mends one case of four, and no change to capture's copies can mend the last. It also takes away the limit on copies in hand, before any table's size is known: one transaction that made 100 tables had 64 at once.

**Second try: tell every reader.** The gap became an ordinary one. That ends the silence, but `_position > 0` then fails for good on a new table that was merely updated during its copy, which is what a migration beside a running application does. `FeedTest.aTableThatItsFirstCommitClosesCanBeReadFromZeroWhateverItsCopyFolds` failed so.

**Why no error can be narrower.**

- A new reader and one who has waited for the table since before it existed both send `_position > 0`.
- A time has no value like 0. `_commit_time > current_date` may be a first read or a reader's last time.
- Through Iceberg the error comes from a file whose bounds meet the filter. Any file that `_position > last` meets, `_position > 0` meets too.

A reader who needs every change takes `tidewater_position()` before the table is created, and starts there. In SQL, that reader is told.

**Fixed on the way.** [A table that took a used name](swapped-in-table-hid-its-gap.md) hid its gap from readers who were not new.

**Test.** `FeedTest.aReaderFromZeroGetsARowThatCameAndWentBeforeTheFirstCopyOrAnError` is marked as expected to fail.
