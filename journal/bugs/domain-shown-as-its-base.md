# The catalogs show a domain's column under its base type

**Found by** the author (a model) of the fix of [W22](w22-admitted-differences.md).

**How it showed.** `format_type` gave `bigint` where PostgreSQL gives the domain, `domain_name` was null, and `pg_type` listed no domain. `is_nullable` was `YES` for a column whose domain is `NOT NULL`. Values and the types of results agree.

**Cause.** A column's description says only that it has a domain. It cannot hold the name, since the triggers announce nothing for `ALTER DOMAIN`.

**Fix, in part.** Capture looks up the domains of tables' and views' columns, as it does comments. `information_schema.columns` takes `domain_schema`, `domain_name` and `is_nullable` from them.

**Test.** `SourceDescriptionIT.theInformationSchemaFollowsAColumnsDomain`, which also renames the domain and drops its `NOT NULL`.

**Cost.** The database has the new attributes `domains.OID`, which follow DDL after some seconds. Capture reads `pg_attribute` for them, at most a twentieth of the time.

**Open.** `pg_attribute` gives the base type, and `pg_type` lists no domain. No code was tried for that. `pg_dump` would write a listed domain without its checks and default, so domains would have to be mirrored as objects.
`SourceDescriptionIT.theCatalogsNameAColumnsDomain` marks it as a known bug.

**Tried to break it.** `information_schema.columns` of a real cluster agreed with PostgreSQL 15 for five relations. They had a domain over a domain, arrays, a quoted name, a dropped column, partitions and a view. Later DDL and grants were not tried.
