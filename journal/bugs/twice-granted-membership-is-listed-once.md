# A twice-granted membership was listed once

**Found by** a model that compared the catalog with PostgreSQL's.

**How it showed.** From PostgreSQL 16, two roles can each grant one membership. A policy that counts the rows of `pg_auth_members` then got one too few.

**Cause.** `AccessCatalog` grouped a role's grants by the role that is granted.

**Fix.** Each grant is listed. That needs no new format, since `RoleRights` follows any one that passes.

**Test.** `CompanionIT.aPolicyCountsEachGrantOfAMembership`, which failed before.
