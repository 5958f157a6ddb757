# A reader from 0 is not told of rows that came and went before a first copy

**Open. Found by** a model, while [marking such changes](feed-folds-changes-into-a-copy.md) for later copies.

**How it shows.** A table joins the mirror with rows. A row is inserted and deleted before its copy starts. The feed has neither entry, and `_position > 0` gets no `72000`. Replaying the feed gives the table. A table with a key does get both entries once its copy has started.

**Cause.** Changes are dropped until the copy takes them, and the gap counts as older than the feed.

**Why it stays.** The manual promises a reader from 0 the rows that the first copy found, and any busy table has such changes. With a true gap, that reader would get `72000` on every such table, and `oldest_position` would lie past the copy's inserts. Passing the changes on was weighed again and not built: an update or delete of an older row would come before its insert, and only the copy knows which keys it has given.

**A lead that is no bug.** One transaction drops a table, creates an unlogged namesake, inserts, deletes and makes it logged. The reader gets a `truncate` and the rows, without `72000`. Changes of unlogged tables are not mirrored, and no position shows the table in that state. An error there would stop the readers of every table that is loaded unlogged and swapped in.

**Test.** `FeedTest.aReaderFromZeroGetsARowThatCameAndWentBeforeTheFirstCopyOrAnError`, marked as a known bug.
