# Exclusions fail closed

**Problem.** Up to 0.4.0 the settings listed what was forbidden, and all else was mirrored. `CREATE TABLE backup AS TABLE api_keys` and `ADD password_new; UPDATE` published the values, and so did a rename between `down` or `uninstall` and a dump. Entry after entry in `bugs/` had taught the code one more way to recognize a copy.

**Rule.** Once anything is excluded, only what is allowed is mirrored.

## Where the record lives

None of the options below was built except the last. They were weighed by reading.

| record | outlasts a rename | outlasts a dump | why not |
|---|---|---|---|
| One role's `SELECT` privileges | Yes | Yes, also with a rename in between | Creating the role needs `CREATEROLE`, which no installation has been asked for, so an upgrade could not be silent. Every dump would name a role that the target lacks, and one with `--no-acl` would lose all. A grant on a table covers later columns, so each column needs its own, and those read as column privileges of the application's. `PUBLIC` and default privileges rule out `has_column_privilege`. Any owner could allow. `uninstall` must drop the role, so a second record is needed anyway. |
| The comment on each table's guard | Yes | Yes | The table's owner can write it, a copy made from `pg_dump -t` brings it along, and `uninstall` removes it. It stays for what is *excluded*, where both are harmless. |
| A list of names in the cluster's file | No | Yes | A rename of an excluded table to an allowed name publishes it, and the operator must write out every column. |
| **A list by oid and column number, in Tidewater's schema and in the mirror** | Yes | By names | Chosen. It changes only when the operator allows something, so the application's DDL never writes it and never waits for it. |

By names, a dump is judged strictly: what is not found under its name is new. Two further rules cover an excluded thing that took an allowed name. A column that moved is new if its table withheld one of its type. A table with the columns of an excluded one that is missing counts as that one.

## Allowances

They stand, as in 0.4.0, so that one can be set before a migration and `events_*` covers a series. Applying them once was rejected: a file would then not say what is mirrored.
A star never lets in what an exclusion has named. So `*` gives about the behaviour of 0.4.0, and the tests of that behaviour run with it.

A table that is attached with rows takes its parent out of the mirror unless it is allowed. Loading and attaching is routine, but it is also how a backup would get in, and a partitioned table without one partition would answer wrongly.

## What no trigger saw

At first each trigger noted what it found suspect, so all that no trigger saw passed. Now a trigger notes what it vouches for, and the catalog is judged by itself.

| values | proof | without it |
|---|---|---|
| A partition's rows | An allowance, or a note that it was seen empty in its table | Its table is withheld (`is_stray`). |
| A column's | The record has the transaction that defined it, or the table's file, or a trigger noted that transaction | It is withheld (`unwitnessed_columns`). |
| A table's, after an uninstall and a dump | No table with its columns is withheld | It is withheld. |
| A row's in the log | Its columns come in the described order, which is now known for each partition | The table is copied again. |

That replaced `note_unallowed`, the half of `recall_arrivals` on tables, and the guess at columns' places. The cost: a partition that is created and filled while nothing is installed withholds its table until it is allowed.
A first version compared the command of a column's definition too. A test showed false alarms, since the next DDL overwrites that field before it commits.

## `USING`

No trigger gets the expression's tree, so its text is judged. A column is withheld if its `USING` names a withheld column or may read further (`reads_further`). Functions are not looked into, since a body can build its query. Operators and casts in C pass, because `citext` and `hstore` overload `=` and `||`.

## What went

The age of each pattern, its stamp and its list of earlier tables; `had_forgotten`, `unwatched_copies`, `namesakes`, `ever_named`, `brought_along`, `remember_by_names` and the aliases of tables. The SQL is no shorter for it: the rules for dumps, attached tables and `USING` are new.

**Tried and failed.** A first version let a star pass a column that had been named like an excluded one and was then renamed. `aCopyOfAnExcludedColumnIsWithheldUntilItIsAllowed` showed it, and such a column is now noted as excluded.

## Where nothing can tell

A migration between an uninstall and a dump can give excluded values a mirrored name, and leave the very catalog that there would be without it. Withholding everything would cost every feed at each major upgrade, and withholding the columns of the same type would miss a table that is made again. So `postgres install` and capture refuse until `source.revision` is raised. The operator's word is all that this proves.

An unseen `USING` was hidden by ordinary DDL on its column, whose own stamp vouched for it. Now each statement first lists the columns that no trigger has witnessed, and [only a rewrite that a trigger saw is trusted](hidden-ddl.md#an-unseen-using). That reads the whole record while anything is excluded, which was not timed. Judging only at the statement's end would withhold a column that is altered after a harmless `VACUUM FULL`.

## Left

- Values that the application itself writes into a mirrored column.

## An independent try

A tester (a model) ran 46 migrations beside a running capture, and 28 each around a `down` and a dump, an uninstall, and an uninstall and a dump. It searched tables, feeds and the store's files for each one's secret.
It upgraded a cluster of 0.4.0 under writes and a feed reader, with exclusions, a user and views, and one with the built-in source node by node. Nothing was copied again, nothing withheld appeared, and `verify` passed.

| found | done |
|---|---|
| A quoted function body was stored, with its literals, once the excluded table or column that it names was renamed. | Names count by the exclusions' patterns too, whether or not they exist. |
| So was a body that reads an argument whose type is an excluded table's row. | Row types lead to their tables. |
| A comment before `TYPE`, or `';'` in `USING`, hid that the expression reads an excluded column. | The statement is also read without comments and strings. |
| A table with an excluded column that took an allowed table's name, between an uninstall and a dump, showed the column. | The rule for missing excluded tables covers it. |

A body that names an excluded thing by a name that it got after the exclusion, and has lost again, was still stored, until notes kept every such name. The other leaks that it found are listed under "Left".
