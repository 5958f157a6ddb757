# The row type of a closed table had no fields in the companion

**Found by** an independent tester (a model), on grants of views.

**How it showed.** For a role that may read a view but not its table, `DECLARE r that_table` was always null, and `to_jsonb(r)` was `{}`.

**Cause.** An empty type stands in for such a table. Only casts and `%ROWTYPE` were declined.

**Fix.** No signature, column or field may have the stand-in as its type, and a statement is declined if a variable, or a column in a list of definitions, may have it. It gets `0A000`: the true type would show the names of a closed table's columns.

**Failed try.** The first rule also took `AT TIME ZONE '…'` and `DECLARE r record` for uses of closed tables of those names, as a new tester (a model) showed.

**Second try.** Another tester (a model) found four more places: `RETURNING t` of a JSON function, `ALTER TABLE … ADD c t`, the array's name `_t` and a row's literal. They are declined too. The rule is still a list of places, since declining every use of the name would refuse columns that are named like a closed table.

**Tests.** `CompanionIT.theRowOfAClosedTableIsNotTakenForEmpty` and `theRowOfAClosedTableIsDeclinedInRarePlacesToo`, which failed before.

**Still open.** A third tester (a model) found three more: `pg_input_is_valid`, `XMLTABLE`, and a temporary table whose list opens with a constraint. A list of places will not end this. `theRowOfAClosedTableIsDeclinedWhereATextNamesIt` is marked as expected to fail.

**Cost.** None.
