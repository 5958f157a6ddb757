# The catalog named columns that a role may not read

**Found by** reading (a model), against the manual.

**How it showed.** `pg_attribute`, `pg_attrdef`, `pg_description` and the keys described every column of a table of which the role had only some.

**Cause.** PostgreSQL shows them too, and only `information_schema.columns` had a filter.

**Fix.** Such a column shows as a dropped one, like an excluded column. `has_column_privilege` finds it by a digest of its name.

**Test.** `SourceRolesIT.theCatalogNamesNoColumnThatTheRoleMayNotRead`.

**Cost.** Such a role's `pg_dump` gives the columns that it may read, where PostgreSQL's fails.

**Texts.** Those of policies, views, functions and generated columns still named such columns, and so did `pg_sequences`. One rule (`ShownTexts`) now shows a text only if all that it names is listed. `SourceRolesIT.norDoesTheTextOfADefinition` covers each, and a list of column aliases, by which a tester (a model) got past the first rule. The cost: a user who has only a view no longer sees its definition.
