# The policies that real schemas have

**Problem.** A policy that compares a column with a setting was fast, and so was one that looks up a parent or a membership. Schemas in the style of Supabase, Prisma and Laravel have more: helpers in PL/pgSQL, an exemption for staff, rows that all tenants share, and ULIDs in `char(26)`.
The first were refused, and the others read every tenant's rows. A model wrote such a schema to try the changes on: 16 tables with random keys and grandchildren, each with another form of policy.

## PL/pgSQL

| option | outcome |
|---|---|
| Let the companion apply the policy | Not built. It reads only as the user, so it cannot run a `SECURITY DEFINER` helper, and it would call one for every row. |
| Take only `BEGIN RETURN …; END` | Too little: the usual helper has a `SELECT … INTO`, an `IF` or a handler for a missing setting. |
| **Follow each path, with a variable standing for its last value** | Chosen. Later stages see a `CASE` over subqueries. |
| The same for a query's own calls | Not done. The companion already runs those exactly, loops and handlers included. |

- **A statement that is run only for its failure must stay.** The first version dropped an unread variable if its value was a subquery. A tester (a model) showed that `SELECT must_be_member() INTO x; RETURN true` then opened the whole table. Now whatever can fail is computed on its path, unless the result surely computes it.
- **Subqueries run ahead of their `CASE`.** So on a path, what can fail in them is null unless the path is taken. Otherwise `IF path !~ … THEN RETURN false` would not keep a cast from quoting a hidden row.
- **What was computed before a branch is left alone.** At first a variable's subquery got that treatment on each path that read it. The copies shared their slots, so one copy's conditions narrowed the others' scans, and a member saw none of its rows. As a second guard, a plan with unlike copies of a scan gets no narrowing beyond each scan's own filter.
- **Only what Java computes before the query can be caught.** A handler around a read of rows is left out, so its error shows, or the function is refused if that error could depend on a row.

## Questions about the reader

`member OR is_admin()` cannot narrow a scan, though for nearly every reader it is `member`. Presuming such a test false, and running the whole plan otherwise, was built first.
It missed `CASE`, which every `IF` becomes, and tests on settings beside a subquery. Now each test is answered in turn, and each outcome has a plan that goes through the rewrites again, so its barriers can be lifted.
A subquery under an `OR` is listed in the same way. That is safe beside shapes, since one that needs a later position starts the whole statement again.

The source's roles count as facts about the reader. Before they did, one `pg_has_role` in a policy turned all questions off.

A question is a query of its own. It is asked once for each run, however many tables' policies have it.

## Scans

| form | what was done | what was not |
|---|---|---|
| `buyer = 5 OR seller = 5`, `tenant = 5 OR tenant IS NULL` | A slice for each choice. The rows without a tenant are found by the files' counts of nulls, and shared by all. | Nulls in runs, which would change the format. |
| `tenant = 5 OR is_public` | Beside a tenant's choice, one value of a column with few values gets a slice that all share. Of 250,000 rows, a query then read about 530. | An index on the flag. Its slice is loaded by one scan. |
| `char(n)` | Equality pads the other side, and leaves the column as it is stored. | `citext` and `numeric` without a scale have several stored forms of one value, so they need an index on a computed key. |
| `(SELECT role …) >= 'editor'`, `count(*) > 0` | If the condition fails when the subquery meets no row, it narrows as `EXISTS` does. At 2M rows that panel had a median of 24 ms, where the others had 1 to 1.6. | |
| A cold child of a UUID parent | Nothing. At 3M rows its links were a fifth of the samples in loading slices. | Skipping links as for integers. Apply would have to compare the keys themselves, since two can share a code. |

## What row security costs

Kestrel at `10b70d3d`, with 2M rows, 10,000 tenants and 1,000 commits a second, on one node of 8 virtual AMD EPYC cores with 8 GB. Four clients took turns to send the same pages at 3,000 queries a second, without analysts.
Each had 12 steps of 2.5 s in rotating order, after 105 s of warm-up. Another cluster ran on other cores of that machine for the first third or so of the steps.

| variant | ms of the node's CPU for a query | its steps |
|---|---|---|
| Filters by hand, as the owner, each query alone | 0.49 | 0.38 to 0.62 |
| The same within `BEGIN; SELECT set_config(…); …; COMMIT` | 0.54 | 0.41 to 0.71 |
| Policies and filters | 0.55 | 0.44 to 0.71 |
| Policies alone | 0.60 | 0.45 to 0.77 |

Against the second row that is 1.02 and 1.10 times, where the target is 1.1. Each mean has a standard error of about 0.03 ms, so the run does not settle the second ratio.
An earlier one, with four steps of 6 s at 2,000 a second, gave 1.07 and 1.30. The clearest difference is in queries of a new form, which took 0.6 to 2 ms longer under policies.

A longer run, shortly after `d45a50b4`, had 1M rows, 2,000 tenants, 100 commits and 1,500 queries a second. Each client had 160 steps of 1 s, after 60 of warm-up. The node's 8 cores were shared, on a machine with a load of 150 to 280.
The ranges hold 95% of 1,000 resamplings of the rounds.

| variant | ms for a query | against the transaction | against the query alone |
|---|---|---|---|
| Filters by hand, each query alone | 0.543 | | |
| The same within the transaction | 0.562 | | |
| Policies and filters | 0.589 | 1.05 (1.02 to 1.08) | 1.08 (1.05 to 1.11) |
| Policies alone | 0.600 | 1.07 (1.04 to 1.09) | 1.10 (1.07 to 1.14) |

## Further forms

A model wrote 72 more policies, and compared four readers' rows with those of PostgreSQL 18. At first 45 agreed, and the others were refused.
The catalogs of roles, records and `CASE` in PL/pgSQL, and domains in a function's signature were then added. Capture records only some columns of `pg_roles`, and a tester (a model) showed that `r IS NOT NULL` of the shorter row opened a table. So a whole row fails.

Still refused are `ltree`, `hstore`, `pgcrypto`, `uuid_nil`, JSON paths, `regrole`, `has_table_privilege`, `current_schema`, casts to a composite type, and in PL/pgSQL `%TYPE`, `%ROWTYPE`, `ALIAS`, `INTO STRICT` and loops.
