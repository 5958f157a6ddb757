# The companion computes a view's column under a `CASE` for every row

**Open. Found by** an independent tester (a model), as a lead on sums, and then reproduced.

**How it shows.** `SELECT fmt(sum(CASE WHEN kg > 0 THEN per_kg END))` gets `22012` over a view whose `per_kg` divides by `kg`, if `fmt` is in PL/pgSQL. PostgreSQL answers, and so does the mirror without the companion.

**Cause.** The companion reads a view as a table, whose columns the mirror computes.

**No fix was tried.** Declaring the view itself there would need the user to read its tables.

**Test.** `CompanionIT.aCaseGuardsAViewsColumn` is marked as expected to fail.
