package io.tidewater.cli.command;

import io.tidewater.bench.Report;
import io.tidewater.bench.Run;
import io.tidewater.bench.RunOptions;
import io.tidewater.bench.Scenario;
import io.tidewater.bench.kestrel.Micros;
import io.tidewater.bench.kestrel.Workload;
import io.tidewater.bench.measure.Phase;
import io.tidewater.bench.portal.PortalFigures;
import io.tidewater.bench.portal.PortalOptions;
import io.tidewater.cli.cluster.BenchedCluster;
import io.tidewater.cli.cluster.LocalCluster;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "demo",
        description =
                "Starts a cluster, runs a freight company's bookings and its customers' portal on it, and shows the mirror keeping up.",
        footer = {"%nExample:", "  tidewater demo --duration 20s"})
public final class DemoCommand implements Callable<Integer> {
    private static final int COMMITS_PER_SECOND_PER_CORE = 25;
    private static final int QUERIES_PER_SECOND_PER_CORE = 5;
    private static final int MOST_CORES = 16;
    private static final Duration RISE = Duration.ofSeconds(10);
    private static final int ANALYSTS = 5;
    private static final long START_ROWS = 200_000;
    private static final int TABLES = 60;

    @Option(
            names = "--duration",
            paramLabel = "TIME",
            description =
                    "Stops after this long, such as 20s, and exits 0 only if the mirror equals the source (default: 1h; Ctrl-C stops it sooner).")
    Duration duration = Duration.ofHours(1);

    @Mixin
    TrafficCluster cluster = new TrafficCluster();

    @Override
    public Integer call() throws SQLException, IOException {
        LocalCluster local =
                cluster.up(LocalCluster.exists(cluster.dir) ? Map.of() : UpCommand.countsForThisMachine(), Map.of());
        Scenario watching = run -> {
            System.out.printf("""

                    Kestrel Freight is booking shipments. Its 100,000 customers, the tenants, open pages of nine
                    queries each in its portal, which reads the mirror. In another terminal:
                    %s
                    One tenant's panel, to try:
                      psql "$TIDEWATER_LIVE_URL" -c 'SELECT status, count(*), max(booked_at) FROM shipments WHERE customer_id = 7 GROUP BY 1'

                    """, UpCommand.howToConnect(local));
            long start = Micros.now();
            run.phase("demo", duration);
            PortalFigures.Group tenants =
                    run.visits().figures(start, Micros.now()).tenants();
            System.out.printf(
                    "Tenants sent %,d queries. Half waited under %,.0f ms, and 99%% under %,.0f ms, the cold start included.%n",
                    tenants.queries(), tenants.waitMs().p50(), tenants.waitMs().p99());
        };
        int cores = Math.min(MOST_CORES, Runtime.getRuntime().availableProcessors());
        var workload = new Workload(
                ThreadLocalRandom.current().nextLong(1L << 48),
                COMMITS_PER_SECOND_PER_CORE * cores,
                ANALYSTS,
                START_ROWS,
                TABLES,
                Set.of(),
                watching.patience());
        var portal = new PortalOptions(QUERIES_PER_SECOND_PER_CORE * cores, 2 * RISE.toMillis(), 0, workload.seed());
        Report report = Run.execute(new BenchedCluster(local), workload, watching, RunOptions.untrained(portal));
        Phase whole = report.phases().getFirst();
        System.out.printf(
                "Commits: %,d a second. Until a read showed them: %s.%n",
                whole.commitsPerSecond(), whole.stalenessMs());
        System.out.println(
                report.passed()
                        ? "The mirror equals the source, and all %d answers checked were right."
                                .formatted(report.answersChecked())
                        : "The mirror is wrong:\n  " + String.join("\n  ", report.missedGates()));
        return report.passed() ? 0 : 1;
    }
}
