# After a migration, a policy read another column

**Found by** an independent tester (a model), on row security.

**How it showed.** With `org IN (SELECT m.org FROM my_memberships() m)`, dropping and adding a column of `members` showed another tenant's rows, for good.

**Cause.** PostgreSQL prints the function's columns by their places. Capture printed a policy again only after DDL that it expected to matter.

**Fix.** After any DDL every policy is printed again, 512 at each poll. Whatever the text's age, a query node uses it only where the row types that it gets as values begin with the columns that it was printed with. Views and functions get the same test. Each start prints all policies, which mends stale texts.

**Test.** `MigratedRulesIT`, by `DROP_AND_ADD_A_COLUMN` and `SWAP_COLUMNS_OF_A_HELPER`.

**Not chosen.** Printing all policies before the commit is published: about 0.7 s for 2,000 of them, on the thread that all tables wait for.

**Cost.** The commit of any `ALTER`, of a new view or function, and of a drop waits for a look at the catalog, as that of a `GRANT` did.
