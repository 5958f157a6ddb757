# DDL under an old snapshot left a table without a replica identity

**Found by** a tester (a model) who read [the fix for old snapshots](trigger-fails-under-an-old-snapshot.md).

**How it showed.** A transaction under `REPEATABLE READ` dropped a primary key after another's `GRANT` on the table. The application's updates then got `55000` until capture had prepared the table.

**Cause.** Such a transaction leaves the table to capture, and it stayed published meanwhile.

**Fix.** If the newest catalog does not show an identity, the table leaves the publication. Capture puts it back for the copy that it needs anyway.

**Test.** `ApplicationWinsTest.updatesGoOnAfterDdlUnderAnOldSnapshotHasTakenTheIdentityAway` failed before.

**Cost.** That DDL waits for the publication's lock, and holds it until its commit.

**A new tester (a model) tried the code at `618278bc`.** 22 kinds of DDL under an old snapshot on 15 and 25 on 18 (keys, indexes, partitions, excluded columns, savepoints), by a table's owner, with capture up and down: updates went on and `verify` agreed. The exception needs no old snapshot and is in 0.3.0 too: on 18, a key, a virtual column and `REPLICA IDENTITY FULL` make updates fail with `42P10`. No existing test changed.
