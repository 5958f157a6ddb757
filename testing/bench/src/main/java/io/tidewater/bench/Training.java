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
import io.tidewater.bench.measure.Stage;
import io.tidewater.bench.measure.Timeline;
import io.tidewater.bench.portal.PortalCrowd;
import io.tidewater.bench.portal.PortalRecord;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The run's queries with other parameters, so that the mirror can build what it would for a user. Nothing is written
 * meanwhile, so it may last as long as that takes without filling the source's disk.
 *
 * <p>With the portal the queries end early, once the indexes have been complete for a while. The query nodes are then left alone
 * until they stop fetching and computing, whatever it is that they load or build.
 */
final class Training {
    private static final int MOST_ANALYSTS = 200;
    private static final long BETWEEN_SAMPLES = 2 * Micros.SECOND;
    private static final Duration PROGRESS = Duration.ofSeconds(10);
    private static final long SETTLED = 20 * Micros.SECOND;
    private static final long MOST_FOR_WARMING = 300 * Micros.SECOND;
    private static final long MOST_FOR_COMPUTING = 60 * Micros.SECOND;
    private static final double QUIET_CORES = 0.4;
    private static final double QUIET_BYTES_PER_SECOND = 1e6;

    /**
     * @param indexedAfterSeconds when the indexes last changed
     * @param bytesWritten to the store, by all nodes
     */
    record Summary(
            double seconds,
            double indexedAfterSeconds,
            long bytesWritten,
            long storeBytesBefore,
            long storeBytesAfter,
            Spread dashboardMs,
            Map<HistoryQuery, HistoryFigures> history) {}

    record Outcome(Summary summary, List<Stage> stages) {}

    private final Cluster cluster;
    private final Timeline timeline = new Timeline();
    private final PortalRecord visits = new PortalRecord();
    private final long start;
    private final long end;

    private Training(Cluster cluster, Duration most) {
        this.cluster = cluster;
        timeline.record(cluster.status());
        start = Micros.now();
        end = start + Micros.of(most);
    }

    static Outcome run(Cluster cluster, Workload measured, Facts facts, RunOptions options, Consumer<String> wrong) {
        System.out.println("Training for " + options.training().toSeconds() + " s at most.");
        return new Training(cluster, options.training())
                .run(measured.withSeed(~measured.seed()), facts, options, wrong);
    }

    private Outcome run(Workload workload, Facts facts, RunOptions options, Consumer<String> wrong) {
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
        Optional<PortalCrowd> portal =
                options.portal().map(load -> new PortalCrowd(cluster, load.forTraining(), readings, visits));
        long connected = Micros.now();
        crowd.begin(connected, RowClock.stoppedAt(facts.historyEnd()));
        historians.begin(connected);
        portal.ifPresent(visitors -> visitors.begin(connected, RowClock.stoppedAt(facts.historyEnd())));
        long indexed = awaitIndexes(portal.isPresent());
        portal.ifPresent(PortalCrowd::stop);
        historians.stop();
        crowd.stop();
        awaitQuietQueryNodes();
        List<Timeline.Sample> all = timeline.between(start, Micros.now());
        List<Stage> stages = new ArrayList<>();
        if (!options.isLoaded()) {
            stages.add(Stage.of("first indexes", all, Role.APPLY, Gauges.BYTES_CREATED));
        }
        long warmingFrom = start + stages.stream().mapToLong(Stage::allDone).sum() * Micros.SECOND;
        stages.add(Stage.of("warming", timeline.between(warmingFrom, Micros.now()), Role.QUERY, Gauges.BYTES_FETCHED));
        return new Outcome(
                new Summary(
                        Figures.rounded(Micros.secondsSince(start)),
                        Figures.rounded((indexed - start) / (double) Micros.SECOND),
                        Math.round(Timeline.growth(all, Gauges.BYTES_CREATED, Role.values())),
                        Timeline.peak(List.of(all.getFirst()), ClusterStatus::storeBytes),
                        Timeline.peak(List.of(all.getLast()), ClusterStatus::storeBytes),
                        Figures.waits(Stream.concat(readings.reads().stream(), visits.dashboards())),
                        HistoryFigures.of(historians.asked().stream())),
                stages);
    }

    /** Returns when they last changed. */
    private long awaitIndexes(boolean endsEarly) {
        var indexes = new Indexes(false, "");
        long changed = start;
        for (boolean isDone = false; Micros.now() < end && !isDone; ) {
            Busiest apply = Busiest.of(watch(), Role.APPLY);
            Indexes before = indexes;
            indexes = Indexes.of(cluster);
            changed = indexes.equals(before) ? changed : Micros.now();
            System.out.printf("Trained for %.0f s. %s%n", Micros.secondsSince(start), indexes.description);
            if (endsEarly) {
                System.out.println("        " + visits.progress(PROGRESS));
                isDone = indexes.areComplete
                        && Micros.now() >= changed + SETTLED
                        && !apply.computes()
                        && !apply.fetches();
            }
        }
        return changed;
    }

    private void awaitQuietQueryNodes() {
        long from = Micros.now();
        while (Micros.now() < Math.min(end, from + MOST_FOR_WARMING)) {
            Busiest node = Busiest.of(watch(), Role.QUERY);
            if (!node.fetches() && (!node.computes() || Micros.now() > from + MOST_FOR_COMPUTING)) {
                return;
            }
            System.out.printf(
                    "Trained for %.0f s. A query node still uses %.1f cores and fetches %.0f MB/s.%n",
                    Micros.secondsSince(start), node.cores, node.bytesPerSecond / 1e6);
        }
    }

    /** Waits until progress is due to be shown, and returns the samples of that time. */
    private List<Timeline.Sample> watch() {
        long from = Micros.now();
        long until = Math.min(end, from + Micros.of(PROGRESS));
        do {
            Micros.sleepUntil(Math.min(until, Micros.now() + BETWEEN_SAMPLES));
            timeline.record(cluster.status());
        } while (Micros.now() < until);
        return timeline.between(from, Micros.now());
    }

    /** The most that any node of a role used, and the most that any fetched. */
    private record Busiest(double cores, double bytesPerSecond) {
        static Busiest of(List<Timeline.Sample> window, Role role) {
            double seconds =
                    Math.max(1, window.getLast().time() - window.getFirst().time()) / (double) Micros.SECOND;
            return new Busiest(
                    Timeline.mostGrowth(window, Gauges.CPU_SECONDS, role) / seconds,
                    Timeline.mostGrowth(window, Gauges.BYTES_FETCHED, role) / seconds);
        }

        boolean computes() {
            return cores > QUIET_CORES;
        }

        boolean fetches() {
            return bytesPerSecond > QUIET_BYTES_PER_SECOND;
        }
    }

    private record Indexes(boolean areComplete, String description) {
        static Indexes of(Cluster cluster) {
            try (Connection applied = cluster.mirror("applied", 0, Sql.impatient(PROGRESS))) {
                List<List<Object>> rows = Sql.rows(
                        applied,
                        "SELECT table_name, column_name, runs, bytes, target_rows - covered_rows FROM tidewater.indexes ORDER BY 1, 2, 4");
                return new Indexes(
                        rows.stream().allMatch(row -> row.getLast().equals(0L)),
                        "Indexes, with runs, bytes and rows to go: " + rows);
            } catch (SQLException e) {
                return new Indexes(false, "The indexes cannot be listed: " + e.getMessage());
            }
        }
    }
}
