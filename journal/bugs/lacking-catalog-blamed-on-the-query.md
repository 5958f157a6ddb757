# A catalog that the mirror lacks got `42P01`

**Found by** a tester (a model) who read the fix of [P8](p8-valid-sql-blamed.md).

**How it showed.** `SELECT * FROM pg_timezone_names` was told that no such relation exists. What PostgreSQL answers and the mirror does not should get `0A000`.

**Cause.** The mirror knew only the names of its own catalogs.

**Fix.** `postgres_catalogs.txt` lists those of versions 15 and 18. A name that nothing else on the search path has, and that is listed, is refused.

**Test.** `SourceDescriptionIT.everyCatalogOfTheSourceIsAnsweredOrRefused` draws the names from PostgreSQL 18.

**Left.** A catalog of version 18 is refused even if the source is older. The change does not touch `regclass`, nor the columns that a catalog lacks.

**Tried to break it.** Seven queries on a real cluster and on PostgreSQL 15. Tables and a `WITH` query with a catalog's name were read, two lacking catalogs got `0A000`, and unknown names got `42P01`.
