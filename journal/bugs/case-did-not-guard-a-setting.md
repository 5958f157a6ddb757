# A CASE did not keep a setting or a definer's argument from failing

**Found by** an independent tester (a model), on row security and functions.

**How it showed.** `CASE WHEN n > 5 THEN current_setting('app.unset') END` got `42704` though no row came to that branch. So did an early argument of a `SECURITY DEFINER` function fail.

**Cause.** Both are computed before the query runs.

**Fix.** `BranchErrors` tries them then, and keeps the error for the rows that reach their branch.

**Tests.** `PolicyHelpersIT.aMissingSettingThatNoRowAsksForRaisesNothing`, and the cases with `CASE` in `FunctionsIT.whetherAnArgumentOfADefinerFailsTellsNothingOfItsRows`.

**The first try** broke two things, which an independent tester (a model) found. An expression within a `CASE` no longer matched its key in `GROUP BY`, and a setting was asked for that a policy would have skipped.
So a select with `GROUP BY`, a subquery once row security applies, and a choice that is made before the run are left as they were.

**What stays.** In a function's body the error could tell which hidden rows were met, and in a policy it would hide the tenant's filter from the scans. `OR` and `coalesce` are as before.
`SessionStepsTest.aCaseGuardsAMissingSettingInAGroupedSelect` is marked as expected to fail.
