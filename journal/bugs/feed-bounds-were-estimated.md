# A feed's bound from a correlated subquery was estimated, often wrongly

**Found by** a seeded generator of bounds (written by a model), after testers had found one form after another.

**How it showed.** The generator asks each query of a plain table, of a whole feed and of one whose older entries have expired. Its first 1,000 queries of any form had nine silent skips, and 170 of 1,000 plain ones were refused for readers who were up to date.

| form | outcome | cause |
|---|---|---|
| A correlated `count`, `sum`, or difference of `min` and `max` | Expired entries were skipped with no error. | Every aggregate counted as one of the values that it takes. |
| A default around a `LEFT JOIN LATERAL` that the entry decides | The same. | The join's nulls were not among the estimates, and an estimate that could not be computed was left out. |
| `coalesce(max(last), 0)` under a further `SELECT`, `DISTINCT` or `ROLLUP`, as in a table function. An independent tester (a model) found this one. | The same. | Only an aggregate at the top of its subquery was known to give a row without a match. |
| `coalesce((SELECT last … WHERE name = s.name), s.start)` | `0A000`, even on a whole feed. The companion answered it there, if it was on. | The estimate mixed two tables' columns, and that threw before anything asked whether entries were missing. |

**Fix.** A bound that owes nothing to the entries is computed as it stands, for the rows that give its keys. Only one that the entries help to compute is estimated, and only if its searches pick a row or a `min` or `max`. `LowerBounds.outcomes` lists all that it can then be. Any other gets `0A000`, and only if the feed lacks entries or positions were skipped. A whole feed runs no query for such a bound.

**The `0A000` on a fresh feed,** which a cluster's test had met once, had a second cause. An earlier test of that class restarts PostgreSQL and capture, which skips positions. A restart looks like a restore, after which a reader's position may be a lost one, so a bound that cannot be checked is refused on every feed. That stays: to answer would turn an error into a wrong answer. The error now names the skip, and the form that met it is computed.

**Cost.** The subquery is run once more for all the rows that pass their own conditions. If it fails for one that the query would pass over, the query gets `0A000`.

**Still open,** each with a test that is expected to fail.

- Two tables that are joined after the feed give `0A000`. Their join would have to be rebuilt without it.
- A bound on an expression is found where its test begins to hold, from position -1 or from 1970 on. One that holds there already looks like an upper bound, such as `_commit_time::date <= current_date`, and stops nobody.

**Tests.** `FeedBoundsTest`. `-Dseed` and `-Dseeds` give longer runs.
