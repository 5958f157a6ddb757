# Feeds' bounds are plain, and nothing else is solved

**The problem.** A reader of a feed must be told of missing entries however it writes its bound. Thirteen commits taught an analysis to find the least value of bounds in joins, subqueries, aggregates and expressions. It grew to 1,320 lines, and each new try found a form that passed silently: `last IS NULL OR …`, `ALL` of an empty array, an expression that even 1970 passes. It also stopped readers who were up to date.

**The rule.** A scan that is told where it begins checks that nothing is missing from there on. Its rows are then complete, so whatever the query does with them is right. A scan that is not told gives what is kept, and the query may then not pick among those rows by position or time. `FeedColumns` follows the two columns through the plan, and knows only the uses that are harmless. Subqueries that give a bound are computed first, so that the scan is told.

| option | outcome |
|---|---|
| Add the open forms to the analysis | Not tried again. Its default was to pass, so each miss was silent. |
| A cursor as an argument, `changes('t', after => P)` | Breaks every reader, and `_position > last` would still have to be refused or checked. |
| Refuse other conditions even beside a lower bound | Every feed lacks entries after a day, so `extract(hour FROM _commit_time) = 3` could never be asked. Nothing is gained, since the scan is complete. |
| Decide by the text of the bound, not by what the scan is told | Needs a second reader of conditions, and would refuse `(_position, _sequence) > (…)` and a bound on a simple view, which the scan checks exactly. |
| Refuse only truth values | `sum(_position / (last + 1))` and `sum(greatest(_position - last, 0))` compare without one. So a computed value may only be shown. That also refuses `avg(now() - _commit_time)`. |

**Gained.** About 900 fewer lines. Seven known issues end: three silent misses, and four needless errors whose forms are no bounds now.

**Cost.** A bound by a join needs a plain one beside it, and only the plain one is checked. A reader who writes `_position >= oldest_position` and joins its own position has asked for what is kept, and is not told.

**Tests.** `FeedBoundsTest` keeps the generator of bounds, with the forms that were open. On 1,500 seeds of each kind, every query got the answer of a plain table with all entries, or an error. No plain bound was refused unless it was null.
