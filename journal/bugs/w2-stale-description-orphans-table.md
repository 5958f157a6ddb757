# DDL at an old snapshot orphaned a partition

**Found by** the search of 0.3.0, by models that read and ran it.

**How it showed.** After `REPEATABLE READ` DDL beside an attach or a detach, a table's changes were ignored for good.

**Cause.** For a while two tables listed one partition, and dropping either removed the entry, as in [the attach after a lost key](w1-attach-loses-changes.md). `changed_since_snapshot` also missed a detach, since it looked only at the partitions of the present.

**Fix.** The same catalog and `Strays`. `changed_since_snapshot` also looks at `pg_inherits` and the primary key's index.

**Test.** `MigrationTest.ddlAtAnOldSnapshotBesideAnAttachOrADetach…`, which failed on 15 and 18 without the fix.

**Tried to break it.** Only by [the seeded migrations](seeded-migrations.md), in which one transaction in five is under `REPEATABLE READ`. They found nothing. The outside check holds.
