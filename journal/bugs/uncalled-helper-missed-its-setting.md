# A helper that is never called missed its setting

**Found by** an independent tester (a model), on row security.

**How it showed.** Under `is_service() OR org IN (SELECT my_orgs())`, the service got `42704` for a setting that only tenants have.

**Cause.** Settings are read before a query runs.

**Fix.** If the first tests of the policies are known by then and let every row pass, the settings of helpers in subqueries may be missing or empty (`SkippedSettings`). No row depends on them in that case.

**Test.** `PolicyHelpersIT.aHelperThatIsNeverCalledMissesNoSetting`.

**Still open.** A first test that reads rows. [A plain query's `CASE`](case-did-not-guard-a-setting.md) was mended later. Raising the error from a `CASE` for each row, as PL/pgSQL's steps do, would hide the tenant's filter from the scans.

**The drawn helpers' seed 504** exceeds that test's cap on refusals, but not by this. Seven of its 25 bodies catch errors that depend on rows, which the manual lists as refused. All its other readings are right.

**Expected to fail.** `PolicyHelpersIT.norDoesOneBehindATestThatReadsRows`.
