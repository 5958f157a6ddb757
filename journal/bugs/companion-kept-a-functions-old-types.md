# The companion kept the old types of a function's variables

**Found by** an independent tester (a model), on migrations.

**How it showed.** After `ALTER COLUMN … TYPE numeric`, a variable of that column's `%TYPE` still rounded to an integer, for new connections too. After `ALTER TYPE … ADD VALUE`, a function failed with `XX000`, or took its handler.

**Cause.** PL/pgSQL finds those types once for each backend, and a workspace's backend outlives connections and declarations.

**Fix.** Functions with variables are compiled again whenever a type or table is declared, or the search path has changed.

**Test.** `CompanionIT.aFunctionsVariablesFollowTheirTypes`, which failed before.

**Cost.** A further connection to the companion each time that a workspace passes between search paths with such a function. It was not timed.
