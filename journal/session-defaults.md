# What a session inherits

0.2.0 started every session in UTC with `"$user", public`. Against a database set to Los Angeles and `DMY`, rows fell on other days and
`04/03/2026` was another date. With a `search_path` of its own, a bare name read another table. The cases in
`testing/cluster/src/test/cases/names-and-defaults.sql` show each. The options below were reasoned, not measured.

## Finding the server's defaults

`pg_db_role_setting` has those of databases and roles, and anyone may read it. The server's own are the trouble: pgjdbc sends `TimeZone`
and `DateStyle` with every connection, and `pg_settings` then shows the client's value even as `reset_val`.

| option | why not |
|---|---|
| `pg_file_settings` | Takes a superuser, and misses the command line and the environment. It remains the second choice, for a setting that the mirror's own role overrides. |
| `log_timezone` | Equal only until someone changes one of them. |
| Filter the driver's start-up packet | Needs a wrapper around its TLS socket, and the driver hangs up on a `DateStyle` that is not ISO. |
| **A connection that sets nothing** | Chosen. It uses the driver's TLS and SCRAM, and is opened only after a reload or a change of defaults. |

## Settings that cannot be followed

Refusing the session would lock out most users, since `initdb` puts the machine's locale in `lc_monetary`. Ignoring them gives wrong
answers. So a session holds any value, and the translator refuses the operations that depend on one it cannot follow.

The codecs read only month-first dates. Passing an order through all of them would have touched every caller, the built-in source's too.
The one ambiguous form is respelled before it reaches them.

## Names that are not mirrored

Publishing every relation's name would grow with partitions and indexes. An unknown name is an error anyway, so only a relation that
shares its name with a table in another schema can change an answer, and only those are published. Capture looks each second. An event
trigger would be exact, but each transaction sees only its own part of the list, and it would add to the cost of users' DDL.

## Generated columns

Before PostgreSQL 18 the log lacks them, and virtual ones are never in it. Capture could compute and store them, but it would need the
whole dialect, and an expression that it cannot compute would stop the table. Queries compute them, and only those that use such a
column can fail. The feed and Iceberg go without.
