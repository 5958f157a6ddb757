package io.tidewater.engine.spread;

import io.tidewater.engine.Job;
import io.tidewater.engine.Tenant;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.snapshot.Stamp;
import java.util.List;

/**
 * One part of a query, which any query node can run. The asking session's policies, settings and parameters are already in its SQL and its
 * filters.
 */
public record Fragment(Job.Call call, Terms terms) {
    /**
     * What it reads, and under which limits.
     *
     * @param requests one for each scan of the SQL
     * @param isLong whether its query has many parts for each node, which then leave the heavy lane's places to shorter queries
     * @param maxBytes with a larger result, the query is better run whole
     */
    public record Terms(ReadPoint at, List<ScanRequest> requests, Tenant tenant, boolean isLong, long maxBytes) {}

    /** @param database {@code live} or {@code applied} */
    public record ReadPoint(String database, Stamp stamp) {}
}
