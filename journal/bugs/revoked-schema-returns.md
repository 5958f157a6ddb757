# A table that was out of the mirror returned with a revoked grant

**Found by** a tester (a model) who read the fix of W9. No release had it.

**How it showed.** A user had `sales.deals` by name. While it was unlogged, `user revoke --schema sales` succeeded. Once it was logged again, the user read it.

**Cause.** Since W9 an absent table keeps its identity, and the command took only the tables that the mirror lists in that schema.

**Fix.** Revoking a schema keeps a grant by name only if the mirror lists its table in another schema.

**Test.** `GrantOptionsTest`, which fails without the fix. The case above was run on a cluster before and after.

**Cost.** Query nodes do not know an absent table's schema, so that user's grants of absent tables in other schemas end too.

**Tried to break it.** On a cluster, a schema was revoked while two granted tables were unlogged, one of them moved to another schema. Both came back without their grants, as did a feed. The grants of a table and a view in another schema stayed.
