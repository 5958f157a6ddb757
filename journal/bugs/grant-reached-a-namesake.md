# `user grant` granted the table that used to have the name

**Found by** a tester (a model) who read the fix in [view-read-a-namesake-of-its-table.md](view-read-a-namesake-of-its-table.md).

**How it showed.** `a` and `b` swapped names, PostgreSQL crashed with that unread, and a lock on `b` kept capture from describing it. `user grant ana a` exited 0, and from then on she could read `b`.

**Cause.** The mirror listed both tables as `a`, and the command took the first.

**Fix.** `user add`, `grant` and `revoke` refuse a name that two tables or views have.

**Test.** `GrantOptionsTest.aNameThatTwoTablesHaveIsNeitherGrantedNorRevoked`.

**Failed tries.** Direct reads did not reach the wrong relation, in swaps or when a table or view took the name after the crash. The table with the stale name is copied again, so a read gave either the right rows or `55000`.
