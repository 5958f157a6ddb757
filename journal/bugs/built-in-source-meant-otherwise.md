# The built-in source accepted statements and meant something else

**Found by** an independent tester (a model), who compared sessions with PostgreSQL.

**How it showed.** Under `search_path = staging`, `DROP TABLE IF EXISTS t` dropped `public.t`. A default kept the time zone of its creator. Casts to `name` and `"char"` cut nothing.

**Cause.** Each was accepted without being implemented.

**Fix.** They get `0A000`. Names with their schema work under any path, as a dump needs.

**Test.** `PostgresDifferentialTest.whatOnlyPostgresHasIsRefusedByName`. Its new rows repeat the tester's cases, which failed before.
