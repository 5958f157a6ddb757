# S15: a table without `UPDATE` stopped capture

**Found by** the search of 0.3.0, by models that read and ran it.

**How it showed.** With a role that is no superuser, preparing a table whose owner had given up `UPDATE`, `DELETE` and `TRUNCATE` failed with `42501`, again and again.

**Cause.** `LOCK TABLE` and `CREATE TRIGGER` need privileges even of an owner. So does the lock on a table that is let go after its owner gave up `SELECT`.

**Fix.** `run_with` grants the missing privilege to the mirror's role, runs the one statement, and revokes it, all in one transaction. No other session ever sees the grant.

**Test.** `ApplicationWinsTest.aTableWhoseOwnerGaveUpWritingIsMirrored` failed before, on 15 and 18. It checks that the privileges end as they were.

The outside check `append-only-table-stops-the-mirror` holds.

**Tried to break it.** A tester (a model) altered, unlogged, detached and attached tables whose owner had given up privileges, on 15 and 18. All were mirrored, but the role [lost its privileges on columns](column-privileges-revoked.md).
