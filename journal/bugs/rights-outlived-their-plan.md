# Rights outlived their plan

**Found by** an independent tester (a model), on row security.

**How it showed.** A statement that was prepared on `tidewater.nodes` came to read a secured table `nodes` without the rules of `as_of`. `MOVE` counted revoked rows. A cursor kept rows that `pg_has_role` had allowed.

**Cause.** The statement kept a verdict of its first plan. Only some ways of taking rows checked rights. That check compared translations, and memberships are rows that a plan scans.

**Fix.** The verdict is the current plan's. All rows leave by `QueryRows.release`. The check also compares what the plan's scans said of roles.

**Test.** `SourceRolesIT.aQueryPreparedOnATableOfNodesObeysTheRulesOfTheTableThatItComesToRead` and `aRevokedMembershipEndsTheCursorsThatAskedForItEvenIfTheyOnlyMove`.

**Cost.** A cursor whose policy reads `pg_roles` ends when any existing role changes.
