package io.tidewater.query.route;

import io.tidewater.engine.QueryEngine;
import io.tidewater.executor.operator.CompiledQuery;
import io.tidewater.executor.operator.Helpers;
import io.tidewater.executor.operator.Streams;
import io.tidewater.query.plan.BoundQuery;
import io.tidewater.query.spread.SpreadQueries;
import io.tidewater.query.spread.SpreadTotals;
import io.tidewater.scan.Scan;
import io.tidewater.scan.ScanCounts;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;

/**
 * Decides whether Java groups a large scan's rows on all threads, which spares handing them to DuckDB. Only a query that has the
 * node to itself may, since its garbage would pause others.
 */
final class LoneStreams {
    /** For each thread, in units of {@code query.java_rows}. That bounds the work which is lost if DuckDB has to take over. */
    private static final int MOST_ROWS = 4;

    private static final Executor THREADS = Executors.newCachedThreadPool(Thread.ofPlatform()
            .name("grouping-", 0)
            .daemon()
            .stackSize(QueryEngine.STACK_BYTES)
            .factory());

    private final SpreadQueries spread;
    private final SpreadTotals totals;

    LoneStreams(SpreadQueries spread, SpreadTotals totals) {
        this.spread = spread;
        this.totals = totals;
    }

    static Helpers helpers(BoundQuery query) {
        return new Helpers(query.running().helpedBy(THREADS), query.running());
    }

    /** Empty unless they leave so few other rows that one thread will do for those. */
    Optional<Streams> of(CompiledQuery compiled, BoundQuery query, long maxRows) {
        List<Scan> scans = query.scans();
        if (!QueryEngine.gainsFromFreeThreads(scans, query.running())) {
            return Optional.empty();
        }
        long threads = query.running().freeThreads();
        long most = spread.leastRows() == 0 || spread.fragments().nodes() > 1
                ? Math.min(spread.leastRows(), MOST_ROWS * maxRows * threads)
                : MOST_ROWS * maxRows * threads;
        Streams streams = compiled.streams(scans::get, scan -> !scan.awaitsIndex() && rowsToRead(scan) <= most);
        List<Scan> others = IntStream.range(0, scans.size())
                .filter(index -> !streams.contains(index))
                .mapToObj(scans::get)
                .toList();
        return streams.isEmpty()
                        || others.stream().anyMatch(Scan::sweeps)
                        || others.stream().mapToLong(Scan::estimatedRows).sum() > Math.min(maxRows, JavaRuns.LONE_ROWS)
                        || totals.suits(query)
                ? Optional.empty()
                : Optional.of(streams);
    }

    private static long rowsToRead(Scan scan) {
        ScanCounts counts = scan.counts();
        return scan.isExact() ? scan.estimatedRows() : counts.rows() - counts.rowsSkipped();
    }
}
