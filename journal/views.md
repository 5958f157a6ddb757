# Mirroring views

## The problem

Dashboards are built on views, and the mirror had none. A view must change in commit order, or a migration that replaces a view and its rows together is seen torn.
PostgreSQL stores a view as a tree of oids. Only `pg_get_viewdef` turns that into text, whose names go stale at the next rename, and which locks every relation that the view reads.

## Getting the definition

| option | against it |
|---|---|
| Poll the definitions (reasoned only) | Not in commit order. |
| Print every dependent view again in each table's DDL (reasoned only) | It locks the view's other tables. Two migrations that rename columns of different tables would deadlock, and did not before. |
| Mirror the tree in `pg_rewrite` (reasoned only) | A second front end, for a format that changes with each release. |
| **Print at `CREATE VIEW`, with the oids and column numbers behind the names** | Enum labels, types and whole rows are still text, so DDL on those makes the view unavailable until it is printed again. |

`CREATE VIEW` holds those locks anyway. A query node reads the text under its old names, so it follows a swap of two tables or two columns as PostgreSQL does.

Capture prints a view again whenever a fingerprint of what it depends on changes. That covers the first copy, privileges, and the text in the catalog. Its word must not commit
after a newer one. Triggers share a [lock for each view](bugs/open-transaction-holds-up-all-views.md), and capture only tries for it alone, so migrations never wait for each other, and for capture only while it prints one view.

With 2,000 views over 200 tables, one look at the fingerprints took 190 ms, and `CREATE VIEW` about 5 ms in all, on a busy machine.

Comments and foreign keys decide no answer, so they are only polled, and add nothing to users' DDL.

## Storing them

They are attributes of the database. Each change used to repeat all attributes, so a migration of 1,000 views of 3 kB would have logged 1.5 GB. Changes are now deltas.
Every checkpoint still holds all definitions, and while apply is paused each merge of pending spans repeats their changes. About 6,000 views made, and most of them dropped, during a pause left 1.9 GB until cleanup.

## Grants

A view takes its id from the tables' ids, so the stored users need no new field. We first left out the privileges of the view's owner. But `CREATE VIEW` checks none,
so anyone who may create one in a granted schema could have read any table through the mirror.

Refusing only the queries that use an excluded column of a view would help with `SELECT *` views. It was not built: it needs the column's type, and trusts the engine never to skip a failing expression.

## How it was checked

The corpus and 4,000 generated queries were made into views on a running cluster, where the mirror answered the query itself. Of 3,774 views none gave other rows, and 57 were refused.
PostgreSQL prints five things as no user writes them: `VARIADIC` JSON paths, `'3 days'::interval day`, `similar_to_escape` of one argument, `NULL::unknown` and `OPERATOR(public.=)` for `citext`. Those are now read.
Still refused are `format_type`, and `DISTINCT` with an `ORDER BY` that repeats a subquery.
