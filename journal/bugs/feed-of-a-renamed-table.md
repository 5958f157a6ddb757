# A table that is renamed to another's name brings its feed along, unmarked

**Found by** a tester (a model) who read the fix of [W8](w8-feed-restarts-silently.md).

**How it showed.** After `DROP TABLE t; ALTER TABLE next RENAME TO t`, `"t$changes" WHERE _position > last` is empty. A reader that keeps a copy by that name keeps the old table's rows. Queries of the table are right, and so is its feed from the start.

**Cause.** A feed belongs to its table, and only a new table's began with a `truncate`.

**Fix.** A table that takes a used name is truncated and has its rows inserted again, in that commit, from the mirror. Where the mirror lacks them, or they are over 10M, it is copied again.

**Test.** `FeedTest.soDoesThatOfATableWhichIsRenamedToAnothersName` was a known bug first. It now has tables with and without a key, an empty one, and writes before and after the rename.

**Costs.** All tables wait while up to 10M rows are read. A larger table, or one that is filled and swapped in by one transaction, gives `55000` until its copy ends; in 0.3.0 it stayed readable.
That holds for a table that takes its own name back too. A large transaction's rows wait on capture's disk from any rename on. None of this was measured.

**Not chosen.** Only raising `oldest_position` would have left readers wrong who do not look at it.

**Tried to break it.** On a cluster with PostgreSQL 15, 34 transactions renamed a table or a schema beside other work: no key, large values, savepoints, streaming, changes of columns, keys, labels and partitions, and another session's writes.
Each table, and a copy kept from its feed, equalled the source, also after capture was killed and more rows changed. A swap with 2M rows of 260 bytes held `live` up for at most 5 s at a heap of 512 MB, and was right, as was one with capture killed 1.5 s after it.
