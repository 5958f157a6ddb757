# A policy's helper in PL/pgSQL showed rows that the source denies

**Found by** an independent tester (a model), who read the code and aimed at it on a real cluster.

| how it showed | cause |
|---|---|
| A helper with a variable named `found` opened all tenants. | Each `SELECT INTO` overwrote the declared variable. |
| A suspended user read rows in place of getting the helper's error, and under `NOT IN` all rows. | The `RAISE` of a set was a filter on the rows of its other paths. Where it applied there were none. |
| A handler caught the error of an initial value, or of an argument. | The value was computed where it was used, inside the block. |
| With ten `IF`s in a row every query got `54001`. | The rest of the body was followed anew behind each branch. |

**Fix.** A body is analyzed once, into a course of branches, computations and exits. All its values pass through one method, which adds whatever can fail in them to that course.
The error of a setting is kept as data, and raised or caught as a `RAISE` is, so a handler also sees the right variables. The course becomes one `CASE`. That of a set stands in front of the subquery that reads the set.

**Tests.** `PolicyHelpersIT` has those cases, and draws bodies and policies from seeds. It compares rows and error codes with PostgreSQL's, for six readers, in both executors, for the whole table and for one row. Both parts failed before.

**Failed tries.** DuckDB computed a failing call in the condition of a `CASE` that no row reached, while it planned. The call is now written so that it looks volatile.

**Cost.** A setting that is first read behind a branch is one more question about the reader, answered in Java. A value that can fail on a row is computed in a `CASE`, which narrows no scan. Neither was measured.
