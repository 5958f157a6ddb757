package io.tidewater.bench;

import io.tidewater.base.ClusterStatus;
import io.tidewater.base.Gauges;
import io.tidewater.base.Role;
import io.tidewater.bench.dashboard.Historians;
import io.tidewater.bench.dashboard.HistoryQuery;
import io.tidewater.bench.dashboard.LocalCrowd;
import io.tidewater.bench.dashboard.Readings;
import io.tidewater.bench.kestrel.Facts;
import io.tidewater.bench.kestrel.Micros;
import io.tidewater.bench.kestrel.RowClock;
import io.tidewater.bench.kestrel.Workload;
import io.tidewater.bench.measure.Figures;
import io.tidewater.bench.measure.HistoryFigures;
import io.tidewater.bench.measure.Spread;
import io.tidewater.bench.measure.Timeline;
import io.tidewater.bench.portal.PortalCrowd;
import io.tidewater.bench.portal.PortalRecord;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The run's queries with other parameters, so that the mirror can build what it would for a user. Nothing is written
 * meanwhile, so it may last as long as that takes without filling the source's disk.
 *
 * <p>With the portal it ends early, once the indexes have been complete for a while, and the query nodes have loaded their tenants.
 * It then waits a few minutes at most for them to stop building shapes.
 *
 * @param indexedAfterSeconds when the indexes last changed
 * @param bytesWritten to the store, by all nodes
 */
record Training(
        double seconds,
        double indexedAfterSeconds,
        long bytesWritten,
        long storeBytesBefore,
        long storeBytesAfter,
        Spread dashboardMs,
        Map<HistoryQuery, HistoryFigures> history) {
    private static final int MOST_ANALYSTS = 200;

    /** An index with more has yet to merge its first build, and no tenant is loaded ahead from it. */
    private static final int MOST_MERGED_RUNS = 16;

    private static final Duration PROGRESS = Duration.ofSeconds(10);
    private static final long SETTLED = 25 * Micros.SECOND;
    private static final long MOST_FOR_SHAPES = 180 * Micros.SECOND;

    static Training run(Cluster cluster, Workload measured, Facts facts, RunOptions options, Consumer<String> wrong) {
        System.out.println("Training for " + options.training().toSeconds() + " s.");
        Workload workload = measured.withSeed(~measured.seed());
        var readings = new Readings(facts, 0, wrong);
        var crowd = new LocalCrowd(cluster, workload, facts::startShipments, readings);
        crowd.connect(0, Math.min(workload.analysts(), MOST_ANALYSTS));
        var historians = new Historians(
                cluster,
                workload.seed(),
                facts::startShipments,
                readings,
                options.historyQueries(),
                options.historyTimeout());
        var visits = new PortalRecord();
        Optional<PortalCrowd> portal =
                options.portal().map(load -> new PortalCrowd(cluster, load.forTraining(), readings, visits));
        var timeline = new Timeline();
        timeline.record(cluster.status());
        long start = Micros.now();
        crowd.begin(start, RowClock.stoppedAt(facts.historyEnd()));
        historians.begin(start);
        long end = start + Micros.of(options.training());
        portal.ifPresent(visitors -> visitors.begin(start, RowClock.stoppedAt(facts.historyEnd())));
        var indexes = new Indexes(false, "");
        long changed = start;
        long unready = start;
        long shaped = start;
        long mostShapes = 0;
        boolean isDone = false;
        while (Micros.now() < end && !isDone) {
            Micros.sleepUntil(Math.min(end, Micros.now() + Micros.of(PROGRESS)));
            Indexes before = indexes;
            indexes = Indexes.of(cluster);
            changed = indexes.equals(before) ? changed : Micros.now();
            System.out.printf("Trained for %.0f s. %s%n", Micros.secondsSince(start), indexes.description);
            if (portal.isPresent()) {
                ClusterStatus status = cluster.status();
                long toLoad = total(status, Gauges.LACKING_PAGE_BYTES);
                long shapes = total(status, Gauges.SHAPES);
                shaped = shapes > mostShapes || total(status, Gauges.SHAPE_BUILDS) > 0 ? Micros.now() : shaped;
                mostShapes = Math.max(mostShapes, shapes);
                System.out.printf(
                        "        %s; %,d bytes of pages to fetch; %d shapes%n",
                        visits.progress(PROGRESS), toLoad, shapes);
                boolean isReady = indexes.areComplete && toLoad == 0 && Micros.now() > changed + SETTLED;
                unready = isReady ? unready : Micros.now();
                isDone = isReady && Micros.now() > Math.min(shaped + SETTLED, unready + MOST_FOR_SHAPES);
            }
        }
        portal.ifPresent(PortalCrowd::stop);
        historians.stop();
        crowd.stop();
        timeline.record(cluster.status());
        List<Timeline.Sample> ends = timeline.between(start, Micros.now());
        return new Training(
                Figures.rounded(Micros.secondsSince(start)),
                Figures.rounded((changed - start) / (double) Micros.SECOND),
                Math.round(Timeline.growth(ends, Gauges.BYTES_CREATED, Role.values())),
                Timeline.peak(ends.subList(0, 1), ClusterStatus::storeBytes),
                Timeline.peak(ends.subList(1, 2), ClusterStatus::storeBytes),
                Figures.waits(Stream.concat(readings.reads().stream(), visits.dashboards())),
                HistoryFigures.of(historians.asked().stream()));
    }

    private static long total(ClusterStatus status, String gauge) {
        return status.nodes().stream()
                .mapToLong(node -> node.gauges().getOrDefault(gauge, 0).longValue())
                .sum();
    }

    private record Indexes(boolean areComplete, String description) {
        static Indexes of(Cluster cluster) {
            try (Connection applied = cluster.mirror("applied", 0, Sql.impatient(PROGRESS))) {
                List<List<Object>> rows = Sql.rows(
                        applied,
                        "SELECT table_name, column_name, runs, bytes, target_rows - covered_rows FROM tidewater.indexes ORDER BY 1, 2, 4");
                return new Indexes(
                        rows.stream()
                                .allMatch(row -> row.getLast().equals(0L)
                                        && ((Number) row.get(2)).longValue() <= MOST_MERGED_RUNS),
                        "Indexes, with runs, bytes and rows to go: " + rows);
            } catch (SQLException e) {
                return new Indexes(false, "The indexes cannot be listed: " + e.getMessage());
            }
        }
    }
}
