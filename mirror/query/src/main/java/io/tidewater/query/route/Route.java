package io.tidewater.query.route;

import io.tidewater.executor.operator.CompiledQuery;

/** How one run of a query is answered. {@link Router} chooses it. Every route gives an answer that PostgreSQL could give. */
sealed interface Route {
    /** Java computes it at once. Neither a shape nor an earlier answer could save much. */
    record Small(CompiledQuery compiled) implements Route {}

    /** Shapes answer the query, or parts of it. Until they pay and are built, they only time its scans. */
    record Maintained(MaintainedAnswers.Form form) implements Route {}

    /** Java computes it, unless an equal query has. */
    record Middling(CompiledQuery compiled) implements Route {}

    /** DuckDB computes it from the rows of its scans, on this node or spread over several. It can take any query. */
    record DuckDb() implements Route {}
}
