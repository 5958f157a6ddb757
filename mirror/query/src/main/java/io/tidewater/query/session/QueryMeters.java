package io.tidewater.query.session;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Timer;
import io.tidewater.base.Metrics;

/** A node's counts of queries, and their times to the first row. */
public record QueryMeters(Counter answered, Counter failed, Timer firstRow) {
    public QueryMeters(Metrics metrics) {
        this(metrics.counter("queries"), metrics.counter("queries_failed"), metrics.timer("query"));
    }
}
