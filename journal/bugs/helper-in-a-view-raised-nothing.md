# A helper in a view's unread column raised nothing

**Found by** an independent tester (a model), on [the fix for unread values](helper-raised-nothing-if-its-value-was-unread.md).

**How it showed.** A suspended user read on past `PERFORM * FROM own_row`, where that view calls the helper that raises.

**Cause.** The rule covered subqueries, `WITH` and sets, but not views.

**Fix.** In a policy, a view's column that can raise must be read too, or the policy is refused.

**Test.** `PolicyHelpersIT.aHelperInAnUnreadColumnRaisesOrIsRefused`.

**Cost.** That also refuses a `STABLE` helper there, which PostgreSQL would skip.
