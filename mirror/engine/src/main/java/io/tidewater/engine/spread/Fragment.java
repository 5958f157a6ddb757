package io.tidewater.engine.spread;

import io.tidewater.dialect.divide.PortableExpr;
import io.tidewater.engine.Job;
import io.tidewater.engine.Tenant;
import io.tidewater.executor.expression.EarlyCondition;
import io.tidewater.scan.Cancellation;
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
     * @param inputs one for each scan of the SQL
     * @param isLong whether its query has many parts for each node, which then leave the heavy lane's places to shorter queries
     * @param maxBytes with a larger result, the query is better run whole
     */
    public record Terms(ReadPoint at, List<Input> inputs, Tenant tenant, boolean isLong, long maxBytes) {}

    /** @param conditions the SQL tests them too, and the scan may do so early */
    public record Input(ScanRequest request, List<PortableExpr> conditions) {
        ScanRequest withTests(Cancellation run) {
            return request.with(new ScanRequest.Use(
                    request.use().readsAll(),
                    () -> conditions.stream()
                            .map(condition -> EarlyCondition.of(condition, run))
                            .filter(test -> request.columnIds().containsAll(test.columnIds()))
                            .toList()));
        }
    }

    /** @param database {@code live} or {@code applied} */
    public record ReadPoint(String database, Stamp stamp) {}
}
