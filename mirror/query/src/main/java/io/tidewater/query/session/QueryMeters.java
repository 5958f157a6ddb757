package io.tidewater.query.session;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Timer;
import io.tidewater.base.Environment;
import io.tidewater.base.Metrics;

/** A node's counts of queries, and their times to the first row. */
public record QueryMeters(Counter answered, Counter failed, Timer firstRow, SlowestQueries slowest) {
    public QueryMeters(Environment environment, Metrics metrics) {
        this(
                metrics.counter("queries", "Queries answered."),
                metrics.counter("queries_failed", "Queries that failed."),
                metrics.timer("query", "Time from a query's arrival to its first row."),
                new SlowestQueries(environment, metrics));
    }
}
