# Schemas and views of the mirror's own

dbt and similar tools got `25006`, so their users had to keep a warehouse. The options below were weighed, not measured.

| question | chosen | not chosen |
|---|---|---|
| Where are they stored? | A `log/Chain` whose entries each hold all definitions, trimmed to the last 64 to 128 | The users' numbered objects, which are never deleted: 500 models of 2 kB, stored twice at each of two commits, would leave 2 GB after each run. The metalog, which only capture writes. |
| How does a writer see its change on another node? | Writers list the chain once for each statement that reads such a view or a catalog | A commit that waits for every node, which needs a lease for silent ones and so a clock. A look by every user, which puts the store on a dashboard's path. A third log in the query nodes' rounds would cost no request, but changes the protocol that all reads rest on. |
| How does a view know its inputs? | By name, with the columns that they had | By id, as PostgreSQL does. The source does not know of the view, so a migration that builds a table anew would break it for good. |
| Are types stored? | No. The catalog translates the view when asked. | Stored types, which would break a view whenever the source widens a column. |
| What if the source takes the name? | Both get `42P09` | Letting either win changes somebody's answer without a word. |
| Does the owner's view lift policies? | Only if it is granted `--unrestricted`, as for a table | Always, as in PostgreSQL. But `--all` and `--schema` cover future views, so any new model would open hidden rows to such users. |

dbt swaps a view by two renames and drops the old one with `CASCADE`. Under PostgreSQL's rule, dependents follow the old view and are dropped with it, so readers fail until the run ends.
Here the view that is swapped in takes them over. dbt works out from `pg_depend` what a cascade has dropped, and would then try to create views that still exist. So `pg_depend` does not list these views.

The statements were taken from the adapter's macros and replayed. The adapter itself has not been run.

Views whose SQL needs the companion were weighed, and not built. The companion reads only as the user, so the owner's view could lend no grants.
And without a parse of the query, its inputs are known only as words, so `DROP … CASCADE` could take a view that merely has a column of that name.

## An independent try

A tester (a model) ran about 100 statements as three kinds of user, on nested, lent, unrestricted and swapped views, with and without the companion. None showed a closed row or column.
But in the companion, a view earlier on the search path silently took the place of the source's table, also within the source's functions. Both are now refused, unless the statement [names no own view](own-tables.md#other-queries-pay-nothing).
Left open: a cast of such a bare name to `regclass` gives the view.
