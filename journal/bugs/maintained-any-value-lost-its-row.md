# A maintained total with `any_value` lost its row

**Found by** an independent tester (a model), who read the code and aimed at it on a real cluster.

**How it showed.** `SELECT count(*), any_value(id) …` gave no row once it was maintained and nothing matched.

**Cause.** `any_value` is kept as a column of the groups, and the row of an empty input was added only if there was no such column.

**Fix.** It is added if no column decides the groups.

**Test.** `RoutesFuzzIT` repeats drawn queries amid changes until they are maintained. Some of their filters leave no row.
