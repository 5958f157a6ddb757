# The companion computed settings that no row asked for

**Found by** an independent tester (a model), on an application's functions.

**How it showed.** `coalesce(rate, current_setting('app.rate')::numeric)` in a function with a handler took that handler for every row while the setting was missing or empty. A total was 0 in place of 2,000. Without a handler the statement failed. 0.5.0 was wrong only for an empty setting: [letting handlers catch a missing one](handler-missed-a-missing-setting.md) widened it.

**Cause.** `current_setting` is immutable in the companion, so that it can narrow a scan. The planner then computes it, and its cast, in every branch.

**Fix.** A setting is a constant only while it has a value or is read with `missing_ok`, and never beneath a handler. The exception is a query's plain condition, which the source's planner computes too.

**Tests.** The lines of `companion-scripts.sql` on `app.rate`, which failed before. `CompanionTest.aSettingNarrowsTheScan` guards what must stay.

**Failed try.** At first no empty setting was a constant. A new tester (a model) showed that the usual `nullif(current_setting(…, true), '')` then read whole tables on pooled connections.

**Cost.** An empty setting without `missing_ok` narrows no scan. Beneath a handler, neither does one that another function returns. Neither was timed.

**Later arguments and clauses.** A new tester (a model) showed that any call after a `WHERE` passed for a plain condition. So `WHERE coalesce(org, current_setting('app.org', true)::int) = 1` took its handler on a pooled connection, and so did such a call in `ORDER BY` or `FILTER`. Those are no longer constants beneath a handler, and so narrow no scan there. The line of `companion-scripts.sql` on `unread_in_where` shows it.

**Before an `OR`.** The next tester (a model) showed the same for `org = current_setting(…)::int OR admin`, which PostgreSQL folds away. No call before such an `OR` is a constant beneath a handler. The first try counted any later `OR`, so that `org = … AND (v = 1 OR v = 2)` read all tenants' rows, as a further tester (a model) showed. `… AND NOT admin` still takes the handler: without any exception, no setting would narrow a scan in such a function.

**Left.** Beneath a handler, a condition that computes with a setting and a column still fails though no row reaches it: `CompanionIT.aSettingThatNoRowReachesIsNotCast` is marked as expected to fail. Outside any handler, a value that its cast refuses, or an empty one under `missing_ok`, still fails in a branch that no row takes.
