# A default that no reader takes stopped a feed's readers

**Found by** an independent tester (a model), on the fix that made a reader's default position count as a bound.

**How it showed.** Once an entry had expired, `_position > coalesce((SELECT last FROM readers r WHERE r.name = s.name), 0)` got `72000` for good, though every reader had its row. 0.5.0 answers it. The new test also found `XX000` for a default over `LEFT JOIN LATERAL`.

**Cause.** `LowerBounds` took the default of every correlated subquery, whatever it was correlated with, and that of an outer join if the feed merely stood on its left. It repeated a lateral join, but asked it for a column of the table within.

**Fix.** The search for the reader's row is repeated for the rows that give its keys, and the default counts where it finds none. Those rows must owe nothing to the feed, and no outer join may put nulls in their place. A lateral outer join without the feed is run as it is.

**Open until [such bounds were refused](feed-bounds-are-plain.md).** The default always counts if the keys come from two tables joined through the feed, or if an outer join after the feed is lateral or calls a function. A subquery that calls one is [now computed as it stands](feed-bounds-were-estimated.md).

**Tests.** `FeedHistoryIT.aDefaultStopsOnlyTheReadersWhoTakeIt`. `aDefaultThatNoReaderTakesStopsNobodyHoweverTheReaderIsFound` has the function.
