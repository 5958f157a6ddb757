# Columns that name objects are not stored

**The problem.** A `regclass`, `regrole` or the like is an oid at the source, and a name in the log. The name changes with a rename, a drop, a namesake on the search path or a new overload, and none of those writes a row.
Release 0.4.0 chased them with an event trigger, a scan of eight catalogs at every look, a trace of each written value and a list of namesakes. Five known issues were still open, and each chase could close a column for a refill.

| option | verdict |
|---|---|
| Chase further | Nothing tells when a role got its name, or what a name inside a composite meant. |
| Store the oid, and mirror the catalogs | `pgoutput` sends text or binary for all columns at once, and some types have no binary form. It would also mirror the names of everything that is excluded. |
| Store the name, and refuse it in queries | Iceberg readers and the feed would still get stale names. A stale name in a key makes an update into a second row. |
| Serve only PostgreSQL's own names, such as `english` | Those gain a schema beside a namesake too, and `verify` would need the same rule in SQL. |
| Do not store the column | Chosen. |

Such a column is left out where excluded ones are, so copies, the stream, `verify` and Iceberg need nothing new. A key that holds one is no key. Unlike an excluded column it stays in the catalog and in `*`, since leaving it out would be a silent difference.

**Cost.** `SELECT *` and `pg_dump` of such a table fail until the column is excluded. **Gain.** About 900 lines are gone, and a look at the catalog no longer reads `pg_type`, `pg_proc` or `pg_roles`.

A plain `oid` column is stored, but its numbers are the source's. `relid::regclass` used to name whichever of the mirror's relations had that number, so a query that reads both such a column and the catalog is refused.

## An independent try

A tester (a model) upgraded a cluster of 0.4.0 with a `regclass` as the key, in the key, as the only column, beside a key and in a table without one, with writes before, during and after. All five tables were copied again and then agreed with the source.

**Left.** Where such a column was in the key, an old delete in the feed gets `22000`. A feed's `*` leaves the column out, where the table's is refused.
