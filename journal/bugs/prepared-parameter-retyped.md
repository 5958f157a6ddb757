# A prepared parameter took its column's new type

**Found by** a tester (a model) who tried clients and connectors against a real cluster.

**How it showed.** A prepared `r = $1` found no row for `0.1` after `r` went from `real` to `float8`. At the source it still found one.

**Cause.** Each new translation inferred the parameters' types again. PostgreSQL keeps them.

**Fix.** Once a statement has run, its parameters keep their built-in types. Before that they may come from a stale schema, so the mirror cannot tell whether the
change came first. It infers them again within the transaction that prepared it, or between integers or texts. Otherwise the statement gets `0A000`.

**Test.** `RareFormsIT.aPreparedParameterKeepsItsType`.

**Cost.** That refusal, after which the client must prepare again.

**Tried to break it.** 16 changes of type ran under statements that psycopg and pgjdbc had prepared. None gave other rows than PostgreSQL 15, though one answered where that fails.
From `text` to `citext` a comparison was [refused at every run](citext-by-the-wrong-operator.md), and `coalesce(c, $1)` got `42804`. Such constructs now take `citext` beside `text` as text, as PostgreSQL does.

**Tried to break it,** after that. 480 statements mixed `citext` with `text`, `varchar`, `char` and `name`, on and off the search path. None gave wrong rows. `citext[]` beside `text[]` still got `42804`, and is now taken as `text[]`
(`RareFormsIT.anArrayOfCitextGivesWayToOneOfText`, which failed before). `array_append`, `array_position` and `lag` with such a mix [got `42883`](citext-beside-text-in-array-functions.md).
