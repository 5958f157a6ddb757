# `has_column_privilege` was true for a missing column

**Found by** a model, as a lead, and repeated on a cluster.

**Cause.** It only asked whether the column was among the closed ones.

**Fix.** It looks the column up. As in PostgreSQL, a missing name gets `42703`, and a missing number null.

**Test.** `SourceRolesIT.aMissingColumnHasNoPrivilege`.
