# A function's own settings were dropped

**Found by** an independent tester (a model), who read the code and aimed at it on a real cluster.

**How it showed.** A function with `SET app.max_cost` read the caller's value, so its policy showed too much. `current_setting('search_path')` also gave the caller's.

**Cause.** Two lists of harmless settings had patterns such as `.*_cost`, which match applications' names. `current_setting` has only the session's values.

**Fix.** One list, in which no name has a dot. A function that may read what it sets is refused, also in the companion.

**Tests.** `capped` and `told_path` in `FunctionsIT`, and `login_limit` and `own_memory` in `CompanionIT`.
