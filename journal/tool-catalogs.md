# Catalogs for any tool

## The problem

ADBC, ActiveRecord, Sequelize, Malloy and drizzle-kit each stopped at one missing column, type or function. The catalogs had been written for the clients tried so far.
Each statement also built every row of each catalog that it named, so a tool that asks table by table took quadratic time: 2 to 13 s a question beside 1,109 tables, on a busy machine.

## Columns

`postgres_catalogs.txt` is PostgreSQL 15's own list of columns, from `pg_attribute` with domains replaced by their bases. The SQL files declare only defaults and the columns that are not null, so none can be
forgotten, and `ToolsIT` compares every catalog with a real server's. `keywords.txt` and `support_functions.txt` come from `pg_get_keywords()` and `pg_proc` in the same way.

Making every undeclared catalog empty would have been shorter. It lost because an empty `pg_prepared_statements` or `column_privileges` is a wrong answer. A catalog is empty only where that is declared.

Running the real tools found two more gaps behind the first. ADBC lists a table's columns without `ORDER BY`, so `pg_attribute` now lends its order to a query. TypeORM casts computed names to `regtype`, and the error for an unknown type was raised for known ones too. That error now depends on its own argument.

## One table

| option | outcome |
|---|---|
| Cache every catalog whole | Not built. Each question would still hand all columns to the executor, and the first after any DDL would build them. |
| Rewrite the views to take a table's name | Not built. It helps only the statements that use those views. |
| Use the filters and semi-joins that pushdown already derives | Chosen. `oid` became filterable, and a `regclass` constant is looked up before the run. Scans are filled narrowest first. |

## Partitions

A polled list of names would have been simplest, but after two partitions swap names it gives another's rows for a second. Capture already has each partition's bounds as of each commit, so the names travel with those.
They are an attribute of the database and not of the table, so that a new partition is no new version of the table's schema.

## Rolling windows

A month before 30 March 01:00 is earlier than a month before 29 March 23:00. PostgreSQL never moves a frame's start back, so its bound is the farthest that any row so far has reached. Without that running
maximum, DuckDB differed in one row of 403. For a frame's end, PostgreSQL's answer depends on whether the aggregate restarts, so that case is refused, but only when the rows really have it.

## An independent try

A tester (a model) compared about 700 statements with PostgreSQL 15 in both executors: partitions of 30 tables, also after DDL and in an old snapshot, catalog joins, casts to domains, citext, frames in two zones, and every byte of 15 encodings.
Three restricted users saw no hidden row, count, bound or policy. These were mended:

- A changed domain went by its old definition until the next poll. Its DDL now marks it in the log, and casts fail until it has been read again. Sending the definition with the DDL would avoid that pause, but overlapping transactions cannot see each other's constraints.
- An unmirrored relation earlier on the search path did not hide a partition of its name.
- A list key that compares bytes, on a column that ignores case, gave rows of other partitions.
- A domain that only an excluded array had was published with its checks, and any exclusion hid a domain that only a view had.
- A partition's size was 0. It is now null.

These are left:

- A type that the mirror does not know hides no like-named domain later on the search path.
- A cast to a domain needs no `USAGE` on its schema, and `EXPLAIN VERBOSE` shows its checks to any user.
- `pg_attribute` gives a partition its table's column numbers.

## More real tools

Superset 4.1.2, psqlODBC 17, pgcli 3.5, ibis 12, dbplyr 2.3 and SQLAlchemy each ran one script against a source of version 18 and its mirror, and the outputs were compared.

| found | now |
|---|---|
| psqlODBC could list no table's columns or indexes, and crashed. The nulls that stand for unknown facts had broken it, and no test ran it. | `relhasrules`, `relhassubclass` and `indisclustered` tell of the mirror's own objects. `ToolsIT` runs the driver. |
| Its list of a function's parameters needs `has_function_privilege`. | Answered for the functions that the catalog lists. |
| pgcli's list of functions shows a `COALESCE` of arrays that start at 0 and at 1. | Such a value carries its start as far as its printing. Giving every array a start at run time would have cost all other queries. |
| A cast that an earlier test guards failed as the key of a join in Java, and after `OR` in DuckDB. | The pass runs for every route, and follows `OR`. |

ibis and SQLAlchemy ask the catalog about the temporary tables and views that they create. Those are described after each statement that may redefine one.
Asking the companion only when the catalog is read would be cheaper, but that can happen in the middle of one of its own statements.

## Other tables, and more drivers

The tools ran again on a schema with `hstore`, `ltree`, `tsvector`, ranges and partitions, with asyncpg, Django, Knex, Kysely and Postgres.js added, and without dbplyr. So did 133 further statements.

| found | now |
|---|---|
| asyncpg could read no table with a type that it must look up. It first reads and changes `jit` in one statement, which was refused. | A bare list of such calls runs in order. |
| ADBC got most tables' columns shuffled. `pg_attribute` lent its order only as the first table of a join, and the tested table came out right by chance. | It does so from either side, and the test asks for six tables. |
| ADBC reads only binary values, which `tsvector`, `hstore` and `ltree` lacked. | They have them, as do `money` and `jsonpath`. |
| `pg_stat_activity` followed only queries, left out comments, and had no `state_change`. A query that signals by it chose other sessions than PostgreSQL would. | The protocol's layer reports each statement and each pause. |
| A sequence was called missing. | The error says that it is one. |

Left as clear refusals: a hash partition by its name, `DO`, `CALL`, `EXPLAIN EXECUTE`, `pg_partition_tree`, and functions about the server such as `pg_postmaster_start_time`.

dbt's adapter for PostgreSQL, Grafana and pgAdmin could not be installed, so none of them has been run.
