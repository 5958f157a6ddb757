# DDL that brought a partitioned table into the mirror waited for all its partitions

**Found by** a tester (a model) who read the fix of [P3](p3-partition-ddl-locks-siblings.md).

**How it showed.** `SET LOGGED` on a table's last unlogged partition waited for a transaction on a sibling, and ran into its `lock_timeout`.

**Cause.** Publishing a table locks every partition against writers.

**Fix.** In a user's DDL that lock is only tried. If it is not free, capture publishes the table before it copies it, as when the publication is locked.

**Test.** `ApplicationWinsTest.norDoesDdlThatBringsItsTableIntoTheMirror` failed before, on 15 and 18.

**Cost.** One subtransaction. A lock that is free is still held until the commit.

**Tried to break it.** On 15 and 18, both partitions were written before and after `SET LOGGED`, one by a transaction that stayed open. Nothing waited, and the mirror equalled the source.
