# A table that is renamed to another's name brings its feed along, unmarked

**Found by** a tester (a model) who read the fix of [W8](w8-feed-restarts-silently.md). It is open.

**How it shows.** After `DROP TABLE t; ALTER TABLE next RENAME TO t`, `"t$changes" WHERE _position > last` is empty. A reader that keeps a copy by that name keeps the old table's rows. Queries of the table are right, and so is its feed from the start.

**Why it is open.** The feed would need a `truncate` and an insert for each row. Reading those from the mirror makes [all tables wait](u2-all-tables-wait.md), and a new copy makes the table unreadable, as it would every table of a swapped schema.
Either breaks what 0.3.0 promised of a rename: that it appears with the rows of its transaction. Neither was built.

**Test.** `FeedTest.soDoesThatOfATableWhichIsRenamedToAnothersName`, a known bug.
