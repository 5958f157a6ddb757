# A transaction that turns read-only after some DDL cannot commit

**Found by** a tester (a model) who read the fix of [P5](p5-ordinary-migrations-fail.md). It is open.

**How it shows.** `BEGIN; GRANT SELECT (id) ON t TO r; SET TRANSACTION READ ONLY; COMMIT` fails with `25006`, and changes nothing. So it does after renaming an enum's label, or creating a table with an enum.
`SET CONSTRAINTS ALL IMMEDIATE` before `SET TRANSACTION` avoids it.

**Cause.** These tables are described at the commit, by a deferred trigger. A notice needs a receipt, and a read-only transaction can write none.

**Why it is open.** Skipping the notice would leave a column's privileges out of the mirror for a while. Believing one without a receipt would let [readers forge it](a2-reader-forges-notices.md).
Describing at the statement would hold locks that `GRANT` does not take. None of these was built.

**Test.** `ApplicationWinsTest.aTransactionCanTurnReadOnlyAfterAGrant`, a known bug.
