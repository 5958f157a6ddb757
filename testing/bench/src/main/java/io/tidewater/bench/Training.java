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
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The run's queries with other parameters, so that the mirror can build what it would for a user. Nothing is written
 * meanwhile, so it may last as long as that takes without filling the source's disk.
 *
 * @param bytesWritten to the store, by all nodes
 */
record Training(
        double seconds,
        long bytesWritten,
        long storeBytesBefore,
        long storeBytesAfter,
        Spread dashboardMs,
        Map<HistoryQuery, HistoryFigures> history) {
    private static final int MOST_ANALYSTS = 200;
    private static final long PROGRESS = 20 * Micros.SECOND;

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
        var timeline = new Timeline();
        timeline.record(cluster.status());
        long start = Micros.now();
        crowd.begin(start, RowClock.stoppedAt(facts.historyEnd()));
        historians.begin(start);
        long end = start + Micros.of(options.training());
        while (Micros.now() < end) {
            Micros.sleepUntil(Math.min(end, Micros.now() + PROGRESS));
            System.out.printf("Trained for %.0f s. %s%n", Micros.secondsSince(start), indexes(cluster));
        }
        historians.stop();
        crowd.stop();
        timeline.record(cluster.status());
        List<Timeline.Sample> ends = timeline.between(start, Micros.now());
        return new Training(
                Figures.rounded(Micros.secondsSince(start)),
                Math.round(Timeline.growth(ends, Gauges.BYTES_CREATED, Role.values())),
                Timeline.peak(ends.subList(0, 1), ClusterStatus::storeBytes),
                Timeline.peak(ends.subList(1, 2), ClusterStatus::storeBytes),
                Figures.waits(readings.reads().stream()),
                HistoryFigures.of(historians.asked().stream()));
    }

    private static String indexes(Cluster cluster) {
        try (Connection applied = cluster.mirror("applied")) {
            return "Indexes, with runs, bytes and rows: "
                    + Sql.rows(
                            applied,
                            "SELECT column_name, runs, bytes, covered_rows, target_rows FROM tidewater.indexes");
        } catch (SQLException e) {
            return "The indexes cannot be listed: " + e.getMessage();
        }
    }
}
