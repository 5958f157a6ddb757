# A row without its excluded column was used through a call or a join

**Found by** an independent tester (a model), who tried to break the search of quoted bodies for whole rows.

**How it showed.** `FROM all_cards() p WHERE p IS NOT NULL` took a row whose excluded column is null, so a view counted wrongly and a policy showed hidden rows.
So did quoted bodies with a join's alias, `p.to_jsonb` or an apostrophe in dollar quotes. Meanwhile another table's `o.*`, a `*` over a `WITH` query and an output alias were refused for nothing.

**Cause.** A function may hand on a table's rows, but its callers were searched only for the table's name. The search knew nothing of brackets or clauses.

**Fix.** `row_exposure` searches the parsed forms of views, policies and functions for the whole row of a call or a join.
In a quoted body, such a call counts as the table does, and text that cannot be split into tokens for sure is refused. A star counts only where it can stand for that table.

**Tests.** `FunctionDescriptionTest.aParsedQueryThatUsesTheWholeRowOfACallOrAJoinStaysOut` and `aQuotedBodyThatUsesAWholeRowWithAnExcludedColumnStaysOut`.

**Cost.** While anything is excluded, describing a view, policy or function takes one more search of its parsed form.
