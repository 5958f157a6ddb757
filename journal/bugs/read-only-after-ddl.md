# A transaction that turns read-only after some DDL could not commit

**Found by** a tester (a model) who read the fix of [P5](p5-ordinary-migrations-fail.md).

**How it showed.** `BEGIN; GRANT SELECT (id) ON t TO r; SET TRANSACTION READ ONLY; COMMIT` failed with `25006`, and changed nothing. So it did after renaming an enum's label, or creating a table with an enum.
`SET CONSTRAINTS ALL IMMEDIATE` before `SET TRANSACTION` avoided it.

**Cause.** These tables are described at the commit, by a deferred trigger. A notice needs a receipt, and a read-only transaction can write none.

**Fix.** The trigger does nothing in a read-only transaction, so its row in `at_commit` is committed. Capture takes such rows each second and describes their tables, as it does when the trigger finds a table locked.

**Test.** `ApplicationWinsTest.aTransactionCanTurnReadOnlyAfterAGrant`.

**Cost.** That transaction's privileges on columns reach the mirror about a second after its commit.

**Tried to break it.** On 18 under writes, one transaction renamed a label, granted a column and turned read-only. It committed, nothing was copied, and the mirror equalled the source.
