# A function, operator or cast of the source's own was replaced by the built-in one

**Found by** a tester (a model) who tried clients against a real cluster.

**How it showed.** With `public.concat(text, varchar)` at the source, `count(concat(a, b))` gave 2 for 1. So it went with `date_trunc(text, date)`, an operator `||`, and a cast of an enum to `text`.

**Cause.** Names were resolved among the built-in overloads alone. PostgreSQL takes the best match in any schema of the path, and a declared cast ahead of the type's text.

**Fix.** Capture publishes the source's namesakes of built-in functions and operators, and its casts by a function. `Rivals` resolves each call with those that the path finds, and gives `0A000` unless a built-in one clearly wins.
That covers the `=` behind `IN`, `CASE`, `NULLIF` and `USING`, and the casts behind `||` and the functions that build JSON.

**Test.** `RareFormsIT.aRoutineOfTheSourcesOwnIsNeverTakenForABuiltInOne`.

**Cost.** The database has the new attributes `routines.NAME`, which follow DDL after some seconds. A parameter of a domain counts as one of its base, so such a routine has calls on the base refused too.

**Not covered.** `intarray` is trusted to answer as the built-in operators do, though it rejects a null element. A cast that the source declares implicit is not followed in choosing among overloads.

**Tried to break it.** `IS DISTINCT FROM NULL`, `trim` and `substring … FROM` were refused beside a routine that PostgreSQL never chooses for them. They are answered again, and the test has them.
