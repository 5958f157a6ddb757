# citext was compared by the wrong operator, or by none

**Found by** a tester (a model) who read the fixes of [rare forms](rare-forms-differed.md) and [prepared parameters](prepared-parameter-retyped.md).

| how it showed | cause | fix |
|---|---|---|
| For some seconds after `ALTER SCHEMA … RENAME` or `ALTER EXTENSION citext SET SCHEMA`, `e = 'ab'` missed `Ab`, or found it wrongly | The mirror looked for the type's old schema on the search path until capture next looked. | The command describes the tables that have the type. |
| `e OPERATOR(pg_catalog.=) 'ab'` ignored case | The parser dropped the schema. | Such an operator takes `citext` as text. |
| A prepared `email = $1` got `0A000` at every run once the column went from `text` to `citext` | The parameter stays text, and the two types had no comparison. | The operators compare them as text, as PostgreSQL does. |

**Tests.** Three in `RareFormsIT`, which each failed before. `citextMovesToAnotherSchemaAtTheCommit` reads at the commit's own position, so a later look by capture cannot make it pass.

**Cost.** Those two commands lock the tables that have a `citext` column, as the rename of an enum's schema does.

**Left.** `IN` with a list or a subquery of text still gets `0A000` for `citext`.

**Tried to break it.** 728 comparisons with `citext` on and off the search path, and 210 after five moves, were put to PostgreSQL 15 and the mirror. 305 were refused, and two forms were wrong.
`ORDER BY e USING <` ignored case off the path, since the parser took it for `ASC`. It now follows the path, and a view that has it is refused (`ViewsIT.citextIsSortedByTheOperatorThatUsingFinds`, which failed before).

**A type that moves alone.** `ALTER TYPE citext SET SCHEMA` leaves the operators behind, and the mirror went by the type's schema. The type's name now says `stray` while its `=` is in another schema, from the position of that command.
Such a column can be selected and cast to `text`, and comparing, sorting or grouping it gets `0A000` until the type moves back. `ViewsIT.citextIsNotComparedWhileItIsApartFromItsOperators` failed before.
It replaces the known bug's test, which asked for the source's answer. Query nodes of 0.3.0 cannot read that name.

**The replaced test, judged.** It asks for less than the old one, which wanted the source's answer, and it pins the refusal that the manual now states. It still fails on the wrong answer, and also checks the way back.
On a real cluster, `max` was refused while the type was apart, in views too, and was right once it had moved back.
