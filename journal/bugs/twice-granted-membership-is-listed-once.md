# A twice-granted membership is listed once

**Found by** a model that compared the catalog with PostgreSQL's. **It is open.**

**How it shows.** From PostgreSQL 16, two roles can each grant one membership. A policy that counts the rows of `pg_auth_members` then gets one too few.

**Cause.** `AccessCatalog` groups a role's grants by the role that is granted.

**Not yet tried.** Listing each grant should need no new format, since `RoleRights` follows any one that passes.

**Test.** `CompanionIT.aPolicyCountsEachGrantOfAMembership` is marked as expected to fail.
