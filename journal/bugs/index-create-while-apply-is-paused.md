# `index create` denied a column that `live` had

**Found by** a tester (a model) who read the command.

**How it showed.** With apply paused, a column was added. `index create` said that the table had no such column. For two tables that shared a name in one schema, it asked for the schema.

**Cause.** It looks names up in the target tables, which stand still during a pause.

**Fix.** The error says that apply is paused and how to resume it, or else that the name may not have been applied yet. A shared name has an error of its own.

**Test.** `IndexIT.queriesAndCommandsMakeIndexesThatChangeNoAnswer`.
