# The role of a connection's options followed its name

**Found by** an independent tester (a model), on [the fix for taken roles](taken-role-followed-its-name.md).

**How it showed.** A pool connected with `-c role=north`. Another role then got that name, and the connection's first query read its rows.

**Cause.** The name was bound to a role at its first use.

**Fix.** It is bound at the login.

**Test.** `SourceRolesIT.aTakenRoleDoesNotPassWithItsName`.

**Cost.** None.
