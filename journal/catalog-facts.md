# The catalog gives the source's fact, or a null

**The problem.** Where the mirror lacked a fact, its catalog had a fixed default, and the protocol called every unknown parameter `text` and named no field's column. Drivers acted on that: asyncpg could not pass a list of enum labels,
and ODBC called a primary key nullable.

**The rule.** A column of a catalog has a default only if that is true of every row. Anything else is filled from the source, or is null.

| kind of fact | where it comes from | why |
|---|---|---|
| PostgreSQL's own types | A file of their rows in `pg_type` | They never change. |
| The source's types | A fact that capture polls | Few columns have one, so the query is small. |
| A column's dimensions, identity and storage; a table's kind, checks and row security | The table's description | Polling would ask about every table at every look, and hold up capture's ticks at 10,000 tables. |
| Statistics, files, whether a table has further indexes or triggers | Null | They change with no DDL that is announced. The mirror's own count of rows would tell of rows that a policy hides, and counts pending updates twice. |

Null everywhere was weighed. But tools filter by columns such as `relkind` and `attisdropped`, and a null there would drop rows without a sign.
`pg_dump` alone still sees plain tables, since it could restore neither partitioning without partitions nor row security without policies.

Columns now keep their numbers from the source, with dropped ones in the gaps, which removed the renumbering from keys, comments and domains.

**Cost.** A driver that knows a composite's fields asks for it in binary, so that form had to be built.

## An independent try

A tester (a model) compared the source and the mirror through psql 15 and 18 (19 commands), `pg_dump`, pgjdbc's metadata, SQLAlchemy's inspector, node-postgres and asyncpg, and ran psql, `pg_dump` and asyncpg against 0.4.0 too.

| found | now |
|---|---|
| asyncpg could not read a composite or a range of the source's own, which 0.4.0 gave as a string. | Composites, ranges, multiranges and arrays of domains have their binary form, made from the text by the `Layout` that the catalog describes. |
| psql's `\d` failed on every partitioned table. | `pg_partition_ancestors` has its column `relid`, and lists the table itself. |
| `conkey` came as `{"1","2"}`. | The catalog's arrays print as PostgreSQL's do. |

**Left.** Policies and partitions are not listed, so psql says that a table has none. `\dP+`, and psql 18's `\dx`, are refused as they were.
