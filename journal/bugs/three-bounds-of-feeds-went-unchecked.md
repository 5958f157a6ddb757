# Three more forms of a feed's bound went wrong

**Found by** an independent tester (a model), on the fix for a reader's unused default. Another found the third too. 0.5.0 has all three.

| form | how it showed | cause | fix |
|---|---|---|---|
| A default around or inside two levels of lookup | A reader without a row passed expired entries with no error. | An aggregate counted as null only without rows, and only the outermost subquery could find none. | The default counts always unless the aggregate takes stored values. Each depth of subquery may find no row. |
| `(SELECT value::bigint FROM state WHERE key = s.name)`, beside a row that holds no number | The same. | The check casts every row, and took its error for "no bound". | `0A000` once the feed lacks entries. |
| `coalesce(r.last, s.start)`, with the feed joined first | The query ran until its time-out, or got `54001`. | The bound's own query read the feed, and was checked in turn. | It is answered while the feed lacks nothing, and then gets `0A000`. |

The next tester found a fourth: a default as a second arm, `… UNION ALL SELECT 0`, of a correlated subquery. Only the first arm counted. A bound from such a union now gets `0A000` once the feed lacks entries.

**Tests.** Two more forms in `FeedHistoryIT.aDefaultStopsOnlyTheReadersWhoTakeIt`, and `aBoundThatCannotBeComputedFirstIsRefusedOnceEntriesAreMissing`. They were not run against the old code. The tester's scripts were, and failed there.

**Cost.** A default within a nested lookup counts even if no reader takes it, and needs one more small query.
