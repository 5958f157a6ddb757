# W19: regclass and regtype ignore search_path

**Found by** the search of 0.3.0, by models that read and ran it.

**How it showed.** Under `search_path = sales, public`, `pg_typeof` printed `sales.stage`, and `to_regtype('stage')` found nothing. The half about tables had been mended before.

**Cause.** Four places took "no schema" to mean `public`: the directory of types, the name in a cast, `pg_type_is_visible` (which also ignored hiding), and stored `reg*` values, from which `public.` was cut.

**Fix.** `RelationNamespace.schemaOfType` finds a type as PostgreSQL does, and the first three ask it. A stored name loses its schema if that is on the path and no earlier one hides the name.

**Test.** `SourceDescriptionIT.theAnswerIsThatOfTheSource`.

**Limit.** Only types that mirrored columns have, and relations that the mirror knows, can hide a name.

**Runs.** 22 of the 25 cases of `SourceDescriptionIT` failed before this and the catalog were mended. The outside check `sql-answers` holds.

**Tried to break it.** With two enums of one name, under three search paths, the empty one among them: casts, `to_regtype`, `format_type`, `pg_type_is_visible`, and stored `regclass` and `regtype` values as text and JSON. All agreed but for [domains](domain-shown-as-its-base.md). Comparing a stored `regclass` or `regtype` gets `0A000`.
