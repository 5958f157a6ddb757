# Four rare forms were answered where they should fail

**Found by** an independent tester (a model), who tried what the manual and the journal admitted.

**How it showed.** intarray's `&&`, `@>` and `<@` took null elements. A built-in function took a call that an implicit cast of the source's makes ambiguous. `'b'::regclass` chose among namesakes that `FROM b` refuses. A `STRICT` function gave null for a `NOT NULL` domain.

**Cause.** The dialect took intarray's operators for the built-in ones, and chose overloads without the source's casts. `regclass` had a search of its own. PostgreSQL checks that domain if its planner inlines the call.

**Fix.** The operators fail as intarray's do, and `regclass` as `FROM` does. The other two get `0A000`.

**Test.** `RoutesFuzzIT` for intarray, and `FunctionsIT.aCallIsRefusedWherePostgresMayFail` and `regclassRefusesANameThatFromRefuses`.
