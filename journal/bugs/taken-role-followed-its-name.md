# A taken role followed its name

**Found by** an independent tester (a model), on row security.

**How it showed.** After `SET ROLE north`, another role was renamed to `north`, and the session read that tenant's rows.

**Cause.** The session kept only the name.

**Fix.** It keeps the oid too, through `SET LOCAL` and rollbacks, and a default role gets one at its first use. If the name stands for another, statements get `42501`.

**Test.** `SourceRolesIT.aTakenRoleDoesNotPassWithItsName`.

**Cost.** None.
