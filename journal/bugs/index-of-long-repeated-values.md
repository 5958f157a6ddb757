# Long values that a file stores once ended apply, or evicted all indexes

**Found by** an independent tester (a model), on indexes.

**How it showed.** An index on a column that was added with a 4 kB default ended apply at every start. A table with five 4 kB texts got an index of seven times the budget, and other tables' indexes were dropped for it once a minute.

**Cause.** Both were weighed by what their files store. But a sort key spells a value out for each row, and a run for each page.

**Fix.** Loads and samples count that. A load that proves over twice its estimate while it is read leaves files out of the index. An index that passes the budget alone is dropped first, and built again only with fewer columns.

**Cost.** Files with a very long default in the indexed column are scanned until compaction rewrites them. The log and `covered_rows` say so, and `status` stays healthy.

**Tests.** Two in `LongIndexEntriesTest`. None makes an estimate wrong enough to reach the two fallbacks.
