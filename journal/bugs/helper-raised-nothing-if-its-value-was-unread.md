# A policy's helper raised no error if its value was unread

**Found by** an independent tester (a model), who tried to break [the fix of helpers](helpers-in-plpgsql-failed-open.md).

| how it showed | cause |
|---|---|
| A suspended user read rows past `PERFORM * FROM require_user()`, or past that call in the `FROM` of an `EXISTS`. | Only sets had a check in front of their subquery. Any other call was a column, and unread columns are dropped. |
| The same with the call as an argument of a function in SQL that does not read it. | The body took the call's place, where PostgreSQL computes the arguments first. |
| "My organization, or else the fallback" gave the fallback's rows in DuckDB. | Several `RETURN QUERY`s were a plain `UNION ALL`. |

**Fix.** In a policy, a call in `FROM` that can fail gets the check that sets have. An argument that can raise is computed first, unless PostgreSQL's planner would inline the function.
Any other column of a subquery, a `WITH` or a set in SQL that can raise must be read, or the policy is refused. A set's rows carry their query's turn and their place in it, which are sorted by where order shows.

**Tests.** `PolicyHelpersIT`: `aHelperRaisesThoughItsValueIsUnread`, `aHelperInAnUnreadColumnRaisesOrIsRefused` and `theQueriesOfASetKeepTheirOrder`.

**Cost.** Such a call is computed once more, for its check. That was not measured.
