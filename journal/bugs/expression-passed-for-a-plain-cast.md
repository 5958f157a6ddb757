# A `USING` expression passed for a plain cast

**Found by** a tester (a model), and its siblings by the model that fixed it.

**How it showed.** After `ALTER c TYPE timestamptz USING "c"`, a new line, and `AT TIME ZONE 'Etc/GMT-9'` or `+ interval '1 day'`, the feed's older entries were shifted by the session's zone.
So they were after `USING (c, …)`, `USING "C"`, and a clause with a comment or `U&"…"` in it beside a plain clause for the same name, even one in a comment.
After `ALTER "n" TYPE bigint USING "N"::bigint` the table itself kept the old values of `n`.

**Cause.** `cast_zones` took each quote and parenthesis as optional by itself, so a name's closing quote could pass for the one that ends a statement in a function's context. It judged only the clauses that it recognised. It and `only_casts` ignored case.

**Fix.** Quotes and parentheses must pair. Whatever could be a clause for the column must be a known one. There is no zone if the text has `U&"`, an SQL function runs it, or another column's name differs only in case. `only_casts` compares quoted names exactly.

**Test.** `RareFormsIT.noExpressionPassesForAPlainCast` and `norDoesTheCastOfAColumnWhoseNameDiffersInCase`. Both failed without the fix.

**Cost.** Older entries show null in those cases. A text of 3,000 clauses takes about as long to judge as before.
