# Preparing a table took column privileges from the mirror's role

**Found by** a tester (a model) who read the fix of [S15](s15-append-only-table.md).

**How it showed.** The mirror's role owned a table, and had `UPDATE` on one column only. After the table was published, its updates of that column were refused.

**Cause.** `run_with` grants a privilege on the table and revokes it again. PostgreSQL then revokes it from every column too.

**Fix.** It grants the columns' privileges again in the same statement.

**Test.** `ApplicationWinsTest.anOwnerWhoIsTheMirrorsRoleKeepsItsPrivilegesOnColumns` failed before, on 15 and 18.

**Cost.** None. No release had the bug.

**Tried to break it.** On 15 and 18, a demoted role had `UPDATE` on a quoted column with the grant option, on another without, and on a dropped one, and no `TRIGGER`. Its privileges were the same after the table was published.
