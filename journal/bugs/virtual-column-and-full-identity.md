# A table with a virtual column and a full identity could not be updated

**Found by** a tester (a model) who read [the fix for identities under old snapshots](old-snapshot-leaves-no-identity.md).

**How it showed.** On PostgreSQL 18, a table had a primary key, a virtual generated column and `REPLICA IDENTITY FULL`. Once it was mirrored, every update got `42P10`, and `status` was healthy.

**Cause.** PostgreSQL refuses to update a published table whose identity has a column that cannot be published. Only a table without a key was left out for that.

**Fix.** `obstacle` also leaves the table out if its owner chose `FULL` for it or for a partition. The first `up` refuses it, and later the DDL gets a warning and `status` says why. We did not set `DEFAULT` in its place, since the owner may rely on `FULL`, and a note cannot tell the owner's later `DEFAULT` from ours.

**Test.** `ApplicationWinsTest.aTableWithAVirtualColumnLeavesTheMirrorWhileItsIdentityIsFull` failed before. `HarmlessTest.theCheckRefusesAVirtualColumnUnderAFullIdentity` covers the refusal.

**Cost.** Such a table is not mirrored until it gets another identity.
