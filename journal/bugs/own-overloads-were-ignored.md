# A function, operator or cast of the source's own was replaced by the built-in one

**Found by** a tester (a model) who tried clients against a real cluster.

**How it showed.** With `public.concat(text, varchar)` at the source, `count(concat(a, b))` gave 2 for 1. So it went with `date_trunc(text, date)`, an operator `||`, and a cast of an enum to `text`.

**Cause.** Names were resolved among the built-in overloads alone. PostgreSQL takes the best match in any schema of the path, and a declared cast ahead of the type's text.

**Fix.** Capture publishes the source's namesakes of built-in functions and operators, and its casts by a function. `Rivals` resolves each call with those that the path finds, and gives `0A000` unless a built-in one clearly wins.
That covers the `=` behind `IN`, `CASE`, `NULLIF` and `USING`, and the casts behind `||` and the functions that build JSON.

Capture's own look came up to some seconds after the DDL, and queries got the built-in answer meanwhile. So the event trigger lists the routines in the same transaction.
That list is kept apart, under its writer, since an older look or an overlapping transaction would overwrite it. Capture removes it after a look that began once the writer had ended.

**Test.** `RareFormsIT.aRoutineOfTheSourcesOwnIsNeverTakenForABuiltInOne` and `aRoutineOfTheSourcesOwnCountsFromItsCommit`, which failed without the trigger's list.

**Cost.** The database has the new attributes `routines.NAME` and `new_routines.XID.NAME`. DDL that may touch such a routine lists them all in the log. A parameter of a domain counts as one of its base, so such a routine has calls on the base refused too.

**Not covered.** No trigger fires under `event_triggers = off`, and neither of two overlapping transactions sees a routine that one creates under a name that the other gives to its schema or type. Those wait for the next look, and the first has a test that is marked as a known bug.
`intarray` is trusted to answer as the built-in operators do, though it rejects a null element. A cast that the source declares implicit is not followed in choosing among overloads.

**Tried to break it.** `IS DISTINCT FROM NULL`, `trim` and `substring … FROM` were refused beside a routine that PostgreSQL never chooses for them. They are answered again, and the test has them.

**A new tester (a model) tried `0cdc3681`.** On 15 and 18, a new overload gave 0A000 from its commit, also with two-phase commit, savepoints, REPEATABLE READ and the replica role. All 45 or 46 extensions, odd routines of an ordinary role, a dump's restore, and (15 only) 300 replacements while capture was down all worked. Those wrote 17 MB of log beside 267 listed routines. On 18 an ordinary role gets 42501 from the six new functions tried. Beside it, from 1a2c713f: 300 `ALTER COLUMN TYPE` in one transaction take 70 s.
