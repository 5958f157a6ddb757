# Capture never got a lock that was taken again as soon as it was free

**Found by** independent testers (models), on overlapping DDL and on feeds.

**How it showed.**

- A table that jobs kept reloading for over 5 s each was never described. Each try also delayed other tables' descriptions.
- While an open transaction had created a table, those that others created were copied again twice a second. If such transactions followed each other, they stayed closed for good.

**Cause.** One thread did all announcing, so it could not wait for long, and lost its place in PostgreSQL's queue each time. For the publication it did not queue at all, and each failed try told the mirror to copy the table again.

**Fix.** `LockQueue` waits on a connection of its own, without a limit and without a snapshot, and does the work under the lock. Up to four locked tables wait so. A copy that finds its table unpublished and the publication locked leaves it to `LateTables`, and asks for no announcement.

**Tests.** `aDescriptionOutwaitsALongReload` and `aNewTableQueuesForThePublicationAndIsNotCopiedMeanwhile` in `OverlappingDdlTest`.

**Cost.** Up to five more connections while those locks are held.

**What remains.** A new table stays closed until the transaction that holds the publication ends, which a known bug in the same class shows. A copy's pieces wait only briefly for their lock, since they share their connections with other copies.

| only reasoned | why not |
|---|---|
| Add the table to the publication at its commit | Rows of the creating transaction would not be in the log, so every such table would need a copy. |
| A second publication for late tables | Before PostgreSQL 18, a sender fails on log that is older than a publication that it is given. Capture of 0.5.0 would not read it at all, and lose those tables' changes in a rolling upgrade. |
