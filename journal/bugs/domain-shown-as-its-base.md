# The catalogs show a domain's column under its base type

**Found by** the author (a model) of the fix of [W22](w22-admitted-differences.md).

**Open.** `format_type` gives `bigint` where PostgreSQL gives the domain, `domain_name` is null, and `pg_type` lists no domain. `is_nullable` is `YES` for a column whose domain is `NOT NULL`. Values and the types of results agree.

**Cause.** A column's description says only that it has a domain.

**Why it is not fixed.** This was judged by reading, and no fix was tried. Storing the name is not enough. The triggers announce nothing for `ALTER DOMAIN`, so a rename would leave a wrong name. And `pg_dump` would write a listed domain without its constraints. So domains would have to be mirrored as objects.

**Test.** `SourceDescriptionIT.theCatalogsNameAColumnsDomain`, marked as a known bug.
