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

**Cost.** A driver that knows a composite's fields asks for it in binary, which is refused, where it used to get a string.
