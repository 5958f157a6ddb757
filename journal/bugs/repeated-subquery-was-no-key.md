# A subquery that was written twice did not match itself as a key

**Found by** an independent tester (a model), on everyday reports.

**How it showed.** `SELECT EXISTS (…), count(*) … GROUP BY EXISTS (…)` got `42803`, and `DISTINCT` with `ORDER BY` got `42P10`. So did a view that groups by such a column's number.

**Cause.** Each analysis of a subquery makes new slots, so two are never equal.

**Fix.** Keys with a subquery are matched by their wording. Any other mismatch beside such a key is put to the companion.

**Found in the fix** by a new tester (a model). Under `ROLLUP`, a key that was written again inside an output or in `HAVING` was computed anew, so subtotals had wrong labels. That now goes to the companion too. A key without an alias gave `XX000` there, as in 0.5.0.

**Tests.** The last lines of `rewrites.sql`, and those of `companion-scripts.sql` with `GROUP BY EXISTS`. One of the latter was seen to fail before.

**Cost.** With the companion off, a mistaken query with such a key gets `0A000` in place of `42803`.
