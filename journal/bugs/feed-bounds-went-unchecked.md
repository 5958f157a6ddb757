# A feed's reader was not told of missing entries if its bound had an unknown form

**Found by** an independent tester (a model), on feeds.

**How it showed.** After entries had expired, `sum(CASE WHEN _position > last …)` and `HAVING max(_position) - last > 0` answered without them. So did a second, older bound in another `FILTER`, and `(SELECT max(_position) …) > last`.

**Cause.** Bounds were recognized form by form, and any other form passed.

**Fix.** `ColumnFormulas` follows the two columns into every value that is computed from them. While a scan has a gap and no start, `LowerBounds` must understand each test of such a value: as a bound, as a monotonic formula, or as a comparison between entries. Any other gets `0A000`. A bound starts a scan only if all its rows pass it.

**Tests.** `FeedHistoryIT.onceEntriesAreMissingAConditionIsUnderstoodOrRefused`, and more forms in `aBoundFromASubqueryOrAJoinCountsLikeAConstant`.

**Cost.** A condition such as `extract(hour FROM _commit_time) = 3` needs a plain bound beside it once entries have expired.

**What stays.** Arithmetic that tests nothing, such as `sum(_position / last)`, is a read without a bound.
