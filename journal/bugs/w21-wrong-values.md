# W21: wrong values from grouping sets, OVERLAPS, greatest and rarer forms

**Found by** the search of 0.3.0, by models that read and ran it.

| form | cause | fix |
|---|---|---|
| Grouping sets | Keys were matched by their translations. `x IS NOT NULL` holds the translation of `x IS NULL`, and `code` and `code::text` have one key. | `GroupingKeys` gives each key that is no column a slot, and matches it as it is written. |
| `OVERLAPS` of a length and an end; `substring(… FROM '2' FOR '3')` | An overload was missing, so another was chosen. | Both added. See [P8](p8-valid-sql-blamed.md) for the search for others. |
| `greatest(NULL, a, b)` | Only the first argument decided whether the engine's order would do. Enums, intervals and networks had it too. | All arguments decide. |
| `N'x '` | Read as text. | Read as `nchar 'x '`. |
| A literal beside a `name` | Read as text, so it was not cut and brought no collation. | It is a `name`. Collations are derived after the casts. |
| The column of `USING` | Always the left one. | In an inner join, the one that needs no cast. |
| A table's row under column aliases | Took the aliases. | It keeps the table's names, as in version 15. |
| `'q' ~ '()*\1'` | Java forgets a repetition that matched nothing. | A back reference after a repeated group whose length varies gets `0A000`. |
| `pg_typeof('a')` | The literal became text first. | `unknown`. |

**Tests.** `DifferentialTest.whatWasOnceWrongStaysMended`, over `corpus/mended.sql`; `cornersAreAnsweredAlikeOrRefused` for the back reference; `SourceDescriptionIT` for what needs en_US.

**Cost.** A query whose grouping sets hold expressions has its select list analyzed twice.

**Runs.** The code before these fixes failed 54 queries of `mended.sql` as it then stood, three of them only because the fix of W17 was turned off. The outside check `sql-answers` went from 8 to 45 of 45.

**Tried to break it.** About 30 grouping sets whose keys are nested, respelt, cast, or used again in `HAVING`, windows and `DISTINCT ON`; mixed forms of `OVERLAPS`; `greatest` after a null in en_US; `USING` across types. No value differed. `GROUP BY DISTINCT` of several sets is refused.
