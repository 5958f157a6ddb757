# A user read on after its role was dropped

**Found by** an independent tester (a model), on row security.

**How it showed.** An `--as-source` user without a role logged in, and read through `SECURITY DEFINER` functions. A role that was disabled before capture first saw it counted as a group.

**Cause.** No role stood for `PUBLIC`. And only a look that had seen `LOGIN` told a disabled role from a group.

**Fix.** Such a user gets `28000`, and `Rights` denies it everything, so Iceberg does too. A password counts as a former login.

**Test.** `SourceRolesIT.aUserWhoseRoleIsDroppedReadsNothing`.

**Not chosen.** Locking out every role without `LOGIN`: the manual allows users that are named after groups.

**Cost.** A login without a role waits 5 s for it. A disabled role without a password that capture can see has a group's very catalog entry, and still counts as one. No fix can tell the two: `CREATE ROLE r LOGIN; ALTER ROLE r NOLOGIN` leaves the same row in `pg_authid` as `CREATE ROLE r`, but for its `xmin`, which any other `ALTER ROLE` or a dump changes too.

**Later.** Since nothing tells the two apart, every role without `LOGIN` is now locked out, as in PostgreSQL. That ends users that are named after groups, and removes the record of former logins and the look at `pg_authid`. Trusting a role that capture saw being created was weighed: it can be created and disabled between two looks. `AccessRecordTest.aRoleThatWasDisabledBeforeTheFirstLookIsLockedOut`.
