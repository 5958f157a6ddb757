package io.tidewater.query.server;

import io.tidewater.dialect.shape.PlainTotals;
import io.tidewater.engine.spread.SpreadScans;

/** How one run of a query is answered. {@link Router} chooses it. Every route gives an answer that PostgreSQL could give. */
sealed interface Route {
    /** Java reads a few rows by their keys, and joins them. */
    record ByKey(KeyLookups.Prepared prepared) implements Route {}

    /** Shapes answer the query, or parts of it. Until they pay and are built, they only time its scans. */
    record Maintained(MaintainedAnswers.Form form) implements Route {}

    /** All query nodes add up shares of one scan that is too large for the caches. */
    record Spread(PlainTotals totals, SpreadScans.Planned scan) implements Route {}

    /** DuckDB computes it from the rows of its scans. It can take any query. */
    record DuckDb() implements Route {}
}
