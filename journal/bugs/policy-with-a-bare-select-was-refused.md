# A policy with `EXISTS (SELECT WHERE …)` was refused

**Found by** a model, as a lead, and repeated on a cluster.

**Cause.** The parser allowed an empty select list only before `FROM`. Queries went on to the companion, but a policy cannot, so it got `0A000`.

**Fix.** `WHERE` may follow too.

**Test.** `SourceRolesIT.aPolicyMayHaveASubqueryWithoutColumnsOrTables`.
