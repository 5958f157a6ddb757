# `array_append`, `array_position` and `lag` did not take `citext` beside `text`

**Found by** a tester (a model) who read the fix of [another bug](prepared-parameter-retyped.md).

**How it showed.** `array_append(ARRAY['a'::text], e)` got `42883` for a `citext` column. PostgreSQL answers.

**Cause.** The common type of a function's elements was sought without the rule that `COALESCE` has, by which `citext` gives way to `text` and `varchar`.

**Fix.** `Resolution` applies that rule. `@>` and `&&` still demand like arrays, as in PostgreSQL. `||` no longer makes text of a `citext` whose schema is off the path, since it has no such operator.

**Test.** `RareFormsIT.aFunctionOfAnArrayTakesCitextBesideText`, which was a known bug's test.

**Tried to break it.** Further queries gave nothing worse than 0.3.0.
