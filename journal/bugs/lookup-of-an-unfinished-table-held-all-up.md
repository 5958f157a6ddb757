# All tables waited for a lookup in one that was being copied or refilled

**Found by** reading the manual, which admitted it. A test asserted the stall.

**How it showed.** No commit was published for as long as the mirror took to yield a dropped partition's rows, or the large values that an update left out.

**Cause.** Only a live table could be held, and for any other the stream waited without a bound.

**Fix.** A `KeyedCopy` now puts such an update, and all that follows it, in the queue that it had for resumes. `PendingScan`, which it shares with held tables, looks the rows up while the stream goes on.
A table that is being refilled gets eight times `source.max_table_wait`, and is then copied again.

| only reasoned | why not |
|---|---|
| Delete the row from the copy, and owe it | Each further sweep of the source would be overtaken by another such update. |
| Hold a table during its refill | Its pieces would have to take their turn among the waiting changes, and a resume would lose both. |

**Tests.** The two tests of `HeldTableTest` on tables that keep no other waiting fail without the fix. They replace the one that asserted the stall.

**Cost.** A refill that meets a lookup of over 12 s closes the whole table for a copy. A copy starts over if capture restarts while the second half of a commit waits.
