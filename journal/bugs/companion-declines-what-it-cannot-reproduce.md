# Four wrong answers of the companion

Each had been narrowed by a special case, and each new try found another form. They now follow one rule: it declines what it cannot reproduce.

| wrong answer | before | now |
|---|---|---|
| A closed table's row type was empty. | 55 lines guessed from a word's place whether it was a type. | The stand-in is marked as a shell in `pg_type`, so PostgreSQL itself fails wherever it would use the type. A type that `pg_input_is_valid` names is read like any other text. |
| A domain column's type had no checks. | Declined only beside a handler. | `DomainColumns` declines the row type unless the word stands where no type can, and `%TYPE`, assignments to the field and polymorphic functions. Views count too. A second try got past it with a renamed column in a `record`, and with an element of an array, so any assignment to a record's field now counts. |
| A handler caught the cast of a setting that no row read. | 45 lines guessed where the source's planner would read it. | Beneath a handler a setting is never a constant. It then narrows no scan. |
| Edited stop words went unnoticed. | A second connection tried `unaccent` on each character, which missed stop words and longer rules. | Text search is declined unless capture can read the files. |

**Tried and dropped, by reasoning.** A shell for tables with domains would be as sure as for closed ones, but `to_jsonb(row)` would fail with it. A `SECURITY DEFINER` function cannot read the files for capture, since capture's own role owns what is installed.

**A stated requirement.** No role may read the files on a hosted service, and nobody can edit them there. Declining would close text search for all its users, so a service's well-known role vouches for them.

The companion's sum of floats rounds after each row, as PostgreSQL's does. That is a difference from the mirror's exact sum and no bug, so its failing test is gone.

**Tests.** `CompanionIT`, `EditedRulesTest`.
