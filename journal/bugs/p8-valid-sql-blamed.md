# P8: valid SQL blamed on the user

**Found by** the search of 0.3.0, by models that read and ran it.

| form | fix |
|---|---|
| `AT TIME ZONE 'SGT'` | All abbreviations of PostgreSQL's default set. `MSK` has rules of its own, since Moscow's summers are not part of it. |
| An outer query's aggregate in a subquery's `WHERE` | Answered: see [W20](w20-aggregates-at-the-wrong-level.md). |
| `(a, b) = (SELECT …)`, `ROW(…) = ANY (path)`, comparing whole rows | Answered. |
| A literal beside a `cidr` | It is an `inet`. |
| `regexp_replace` from a position, and other overloads that got `42883` | We called every overload in `pg_proc` and `pg_operator` of each name that we have, with typed and untyped arguments. `substr` and `bit_length` of `bytea` and `isfinite` of an interval were added. `MissingForms` gives the rest `0A000`. |
| A subquery that reads a grouped array, time or interval | It got `42803`, and is answered. |

**Tests.** In `DifferentialTest`: `everyAbbreviationOfAZone…`, `everyOverloadOfAKnownFunction…` and `whatWasOnceWrongStaysMended`.

**Runs.** The code before these fixes failed 54 queries of `mended.sql` as it then stood, three of them only because the fix of W17 was turned off. The outside check `sql-answers` went from 8 to 45 of 45.

**Tried to break it.** Zones as abbreviations, names, offsets and values of a column, and comparisons of rows with subqueries, agreed. About 100 queries from PostgreSQL's grammar found [more valid SQL that was blamed](valid-syntax-called-an-error.md).

**The change to `refused.sql`, judged by a second model.** It is stricter. The three queries that left it are still in `corners.sql`, so they must now get PostgreSQL's answer. The two that joined it were in no corpus before.
