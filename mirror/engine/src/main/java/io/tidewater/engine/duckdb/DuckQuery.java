package io.tidewater.engine.duckdb;

import java.util.List;

/**
 * All that DuckDB is told of what a query means. Equal ones can share a plan, since a plan is made from nothing else
 * but estimates.
 *
 * @param scans by {@code n}, the columns of each {@code tidewater_scan(n)}
 */
public record DuckQuery(String sql, List<List<Column>> scans) {
    public record Column(String name, DuckType type) {}
}
