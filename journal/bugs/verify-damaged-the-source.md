# Reading under a slot's snapshot destroyed rows in the source

**Found by** an independent tester (a model), reading the connector against PostgreSQL's source.

**How it showed.** A commit was descheduled between its log record and its mark in `pg_xact` while `verify` made its slot. Afterwards its table, which was not even mirrored, had lost its row.

**Cause.** A slot's snapshot takes commits from the log. A reader under it finds the transaction neither running nor marked as committed, and sets the hint that its rows were aborted. PostgreSQL's own fix, `46024c573bc`, is in 15.20, 16.16, 17.12 and 18.7.

**Fix.** `SlotSnapshot` is the only place that takes such a snapshot. It returns once no transaction that the snapshot counts as finished still holds the lock on its id. Until then it runs only functions that read no table.
The other exported snapshots are ordinary ones, and the other slots export none.

**Test.** `SlotSnapshotTest` holds a commit with a synchronous standby that never comes. Without the wait it fails on 15 and 18. It shows the wait, not the damage, which needs a process stopped within a few milliseconds; the script that first showed the damage now holds.

**Cost.** One query of the lock table for each comparison. A stalled commit stalls `verify` too.
