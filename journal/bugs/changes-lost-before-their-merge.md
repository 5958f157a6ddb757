# A lost object of changes stopped apply for all tables, for good

**Found by** a tester (a model) who read the fix of W26.

**How it showed.** Objects under `changes/` were deleted before apply had merged them. `status` said "Cannot compact the change logs", no table was copied again, and `applied` stood still.

**Cause.** `Inventory` checks what the state names, and only the metalog names such an object. Rounds are published in order, so the one that needed it held up all others.

**Fix.** When the oldest round cannot read a file, `LostChanges` finds the tables whose objects are missing or cut short, proves that the committer is not fenced, and stores their markers.
Once later batches drop those tables, `ChangeCompactor` makes one round that reaches them. A round never reads the changes of a table that it drops, so nothing else is left out.

**Test.** `LostFilesTest.changesLostBeforeTheirMergeCostOnlyTheirTable`, which fails without the fix and compares a second table's rows. On a cluster the case above now ends healthy and equal to PostgreSQL.

**Cost.** That one round is as large as the backlog up to the drop. The built-in source came to [copy such a table](built-in-source-cannot-refill.md) later.

**Tried to break it.** On 15 and 18, the objects of an insert of 300,000 rows were deleted while apply was stopped. After its start, `applied` came to equal the source.

**Tried to break it.** On clusters with MinIO, under traffic whose every answer was checked, objects were deleted or cut short while apply was down. That was also done with an empty query node, with apply killed after its markers, and with more losses during the copies.
With PostgreSQL the tables were copied again. With the built-in source `applied` waited until the objects were put back. No answer was wrong, and `verify` passed. That showed [a misleading error](lost-file-called-too-old.md) and [a stale marker](stale-lost-marker.md).
An object with wrong bytes of the right length was not tried.
