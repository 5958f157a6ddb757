# After a restore of both the bucket and PostgreSQL, positions were used again

**Found by** a maintainer (a model) who read [the fix for one restore](restored-bucket-reuses-positions.md), and shown by a tester (a model).

**How it showed.** The position fell from 92,043,928 to 28,016,312 under a healthy `status`. A reader of a feed got no `truncate`, and ended with rows 1, 2, 4 where the table had 3, 4, 5.

**Cause.** Only the bucket and the database knew how far positions had come. Two backups that fit each other did not even lead to a new copy.

**Fix.** Each capture node notes in its folder the highest position that it has seen published (`HighestPosition`). A bucket that ends below it leads to a new copy. If that would begin below it too, it begins 2^36 above, which covers what the note missed in a crash or while the node stood by.

**Test.** `HistoryTest.positionsGoOnRisingWhenTheBucketAndTheDatabaseAreBothRestored`, which fails without the fix.

**Cost.** One write of 16 bytes for each batch, with no sync.

**A first fix that fell short** relied on capture's folder alone. With that lost, a real cluster showed the same again, after a base backup and after a copy of the disk. Two more witnesses now speak:

- Apply and query nodes keep the note too, once a second, and report it as `highest_position`. Capture asks each until it has answered once (`Witnesses`). An answer past the store's head has the effect of its own note.
- A new copy begins at least 10^9 positions a second past the bucket's last commit, unless PostgreSQL or this capture process has run since that commit. No history can have come further, so a base backup needs no folder.
- An empty bucket ignored even capture's own note, as a tester (a model) showed. It now heeds the notes, and counts the time from the server's start that the database's trace records.

The tests are `HistoryTest.theClockSeesToThatIfTheSlotAndEveryFolderAreLost`, `andIfTheBucketIsLostToo` and `soDoesAQueryNodeThatRemembersThemHoweverLateItStarts`.

**Their costs.** After a restart of PostgreSQL and capture, a node that is down delays capture by up to 5 s. Positions stop being LSNs after such a new copy even if the log did not go back, and pass 2^53 once the skipped time adds up to 104 days.

**What stays.** Suppose that the bucket and PostgreSQL's disk, with the slot, go back to one moment, and every folder is lost or as old. Each byte that Tidewater can read is then as after a plain restart, where it must go on without a copy.
The clock cannot tell an old backup from a long stop. Raising positions by it at each restart would not do either: readers of feeds need the `truncate` of a new copy. `HistoryTest.positionsGoOnRisingWhenEverythingIsTakenBackToOneMoment` is a `@KnownBug`.
A node that first answers once positions have passed its note proves nothing.
