# The built-in source could not fill a table or a bucket again

**Found by** reading (a model).

**How it showed.** After a lost file, a lost object under `changes/` or an older bucket, only a backup helped, though the source has every row.

**Cause.** Its capture read only the log, and a table's id and each position came from the source's own commits.

**Fix.** The leader makes an empty commit, takes a view of its rows, and adds the lost tables to that view's last commit under new ids (`MendingSource`, `NewCopy`). The mirror then sees what PostgreSQL's capture would send: a drop, a succession, a truncation and rows.
The new ids travel in the cursor (`MirrorIds`), so the source's log and files are as before. A bucket that the log cannot continue is first closed, by `Superseded` or a foundation, and the cursor says so. Each step is one commit, so a crash repeats at most one.

**The first try served the older bucket** for a second, since query nodes remembered positions only beside PostgreSQL. Now they always do. The leader asks them, and skips positions if it is behind one, or they would stay closed after a return to snapshots.

**Not chosen.** A transaction that writes every row again is bounded by `source.max_backlog`, and locks the table. A foundation for every loss would end the feeds of sound tables.

**Tests.** `MendingTest`, under writes and with a crash half-way. On clusters under checked traffic, data files and unmerged changes were deleted, the leader was killed as it copied, and the bucket was restored, emptied and robbed of a log entry. `verify` passed each time.

**Cost.** Later commits of all tables wait for the copy, whose rows count towards `source.max_pending_rows`. The leader lists `lost/` every 5 s, and loads the mirror's state once. Release 0.5.0 refuses to lead after a copy, and calls its disk old.
With a mistyped `store.url`, the source now fills that bucket, and the right one's feeds get a gap.
That was tried on a cluster, with writes on each bucket and then the right one again. Both databases equalled the source, positions rose, `verify` passed, and a feed's reader from either bucket got `72000`.
