package io.tidewater.cluster.portal;

import io.tidewater.base.Json;
import io.tidewater.base.Units;
import io.tidewater.bench.portal.Portal;
import io.tidewater.bench.portal.Visit;
import io.tidewater.bench.portal.Visitors;
import io.tidewater.testkit.TestNodes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "scripts/portal",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        description =
                "Serves a portal's dashboards from one query node, and then from an indexed PostgreSQL standby on the same cores."
                        + " The last line is JSON. Exits 1 unless every checked answer was right.")
final class PortalBenchmark implements Callable<Integer> {
    enum Target {
        MIRROR,
        STANDBY
    }

    enum Event {
        OVERLOAD,
        RESTART,
        GIANT,
        BACKLOG
    }

    private record Outcome(List<Step> steps, Map<Checks.Verdict, Integer> checks, int faults) {}

    /** More than any primary commits. */
    private static final int FLAT_OUT = 1_000_000;

    @Parameters(arity = "0..1", description = "The portal's folder.")
    Path folder = Portal.kestrel().folder();

    @Option(names = "--target", split = ",", description = "mirror, standby or both.")
    Set<Target> targets = EnumSet.allOf(Target.class);

    @Option(names = "--scale", description = "Millions of rows.")
    double scale = 2;

    @Option(names = "--tenants")
    int tenants = 10_000;

    @Option(
            names = "--viewers",
            arity = "2",
            paramLabel = "TENANT",
            description = "Only the tenants from one to another ask, and no analysts.")
    List<Integer> viewers = List.of();

    @Option(names = "--commits", description = "Each second.")
    int commits = 1000;

    @Option(names = "--queries", split = ",", description = "The tenants' queries each second, in each step.")
    List<Integer> rates = List.of(1000, 2000, 5000, 8000);

    @Option(names = "--duration", description = "Of each step.")
    Duration duration = Duration.ofSeconds(30);

    @Option(names = "--warm-up", description = "At the first step's rate.")
    Duration warmUp = Duration.ofSeconds(45);

    @Option(
            names = "--events",
            split = ",",
            description = "What then befalls the mirror, at the last step's rate: overload, restart, giant or backlog.")
    List<Event> events = List.of();

    @Option(names = "--overload", description = "The overload is so many times the last step's rate.")
    double overload = 2.5;

    @Option(names = "--giant-rows", description = "The size of the giant transaction.")
    long giantRows = 5_000_000;

    @Option(names = "--backlog-rows", description = "The rows that pile up while apply is paused.")
    long backlogRows = 30_000_000;

    @Option(names = "--no-row-security", description = "Tenants log in as the owner.")
    boolean withoutRowSecurity;

    @Option(names = "--cores", description = "The server gets so many, and all else the rest.")
    int coreCount = 8;

    @Option(names = "--memory", description = "GB: the query node's heap, and twice the standby's shared_buffers.")
    int gigabytes = 16;

    @Option(names = "--connections", description = "In the tenants' pool.")
    int connections = 128;

    @Option(names = "--checked", description = "The mirror's answers that are checked for each step.")
    int checked = 300;

    @Option(names = "--seed")
    long seed = 1;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A setting of the mirror.")
    Map<String, String> settings = Map.of();

    private final List<Step> steps = new ArrayList<>();

    static void main(String[] arguments) {
        System.exit(new CommandLine(new PortalBenchmark())
                .registerConverter(Duration.class, Units::duration)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(arguments));
    }

    @Override
    public Integer call() throws IOException, SQLException {
        int all = Runtime.getRuntime().availableProcessors();
        if (coreCount < 1 || coreCount >= all) {
            System.err.printf("--cores must be from 1 to %d, so that one is left for all else.%n", all - 1);
            return CommandLine.ExitCode.USAGE;
        }
        new Cores(coreCount, all - 1).confine(ProcessHandle.current());
        Map<String, Object> json = new LinkedHashMap<>();
        json.put("scale", scale);
        json.put("tenants", tenants);
        json.put("seed", seed);
        int faults = 0;
        for (Target target : targets) {
            String name = target.name().toLowerCase(Locale.ROOT);
            System.out.printf(
                    "Loading %d templates' tables for the %s.%n",
                    portal().templates().size(), name);
            var checks = new Checks();
            steps.clear();
            try (var primary = new Primary(portal(), new Primary.Size(scale, tenants), postgresSettings())) {
                switch (target) {
                    case MIRROR -> mirror(primary, checks);
                    case STANDBY -> standby(primary, checks);
                }
            }
            checks.faults().stream().limit(10).forEach(System.out::println);
            System.out.println("Checked: " + checks.counts());
            json.put(
                    name,
                    new Outcome(
                            List.copyOf(steps), checks.counts(), checks.faults().size()));
            faults += checks.faults().size();
        }
        System.out.println(Json.text(json));
        return faults == 0 ? 0 : 1;
    }

    private void standby(Primary primary, Checks checks) throws IOException, SQLException {
        primary.load(portal().replicaIndexes());
        try (Standby standby = Standby.start(primary, cores(), gigabytes);
                Meter meter = meter(primary, standby, _ -> {})) {
            climb(primary, meter);
            tour(primary, standby, meter, checks);
        }
    }

    private void mirror(Primary primary, Checks checks) throws IOException, SQLException {
        primary.load();
        Path clusterFolder = Files.createTempDirectory("tidewater-portal");
        try (var mirror = new Mirror(clusterFolder, primary, mirrorSettings());
                var replay = new Replay(primary, checked)) {
            mirror.restartQueryNode(cores().launcher());
            try (Meter meter = meter(primary, mirror, replay::keep)) {
                climb(primary, meter);
                for (Event event : events) {
                    switch (event) {
                        case OVERLOAD -> overload(primary, meter);
                        case RESTART -> restart(primary, mirror, meter);
                        case GIANT -> giant(primary, meter);
                        case BACKLOG -> backlog(primary, mirror, meter);
                    }
                }
                // They only shorten the check.
                primary.run(portal().replicaIndexes());
                tour(primary, mirror, meter, checks);
            }
            replay.check(checks);
        } finally {
            TestNodes.wipe(clusterFolder);
        }
    }

    private void climb(Primary primary, Meter meter) throws IOException {
        try (var _ = primary.write(commits)) {
            meter.warmUp(rates.getFirst(), warmUp);
            for (int rate : rates) {
                report(meter.step("Steady", rate, duration));
            }
        }
    }

    private void overload(Primary primary, Meter meter) throws IOException {
        int rate = (int) (overload * rates.getLast());
        try (var _ = primary.write(commits)) {
            report(meter.step("As an overload begins", rate, duration));
            report(meter.step("Overloaded", rate, duration));
            report(meter.step("Just after the overload", rates.getLast(), duration));
        }
    }

    private void restart(Primary primary, Mirror mirror, Meter meter) throws IOException {
        try (var _ = primary.write(commits)) {
            long killed = System.nanoTime();
            mirror.restartQueryNode(cores().launcher());
            meter.warmUp(rates.getLast(), Duration.ofMinutes(1).minusNanos(System.nanoTime() - killed));
            report(meter.step("A minute after a kill", rates.getLast(), duration));
        }
    }

    private void giant(Primary primary, Meter meter) throws IOException {
        try (var _ = primary.write(commits)) {
            CompletableFuture<Void> shown = CompletableFuture.runAsync(() -> {
                primary.run(portal().giant(), "rows=" + giantRows);
                meter.awaitCaughtUp();
            });
            do {
                report(meter.step("Beside a giant transaction", rates.getLast(), duration));
            } while (!shown.isDone());
            shown.join();
        }
    }

    /** The backlog makes the tenants larger, so the step to compare it with comes after it. */
    private void backlog(Primary primary, Mirror mirror, Meter meter) throws IOException {
        mirror.cluster().run("pause apply").succeeded();
        try (var _ = primary.write(FLAT_OUT)) {
            while (Objects.requireNonNullElse(mirror.cluster().local().status().pendingRows(), 0L) < backlogRows) {
                meter.warmUp(rates.getFirst(), Duration.ofSeconds(5));
            }
        }
        try (var _ = primary.write(commits)) {
            meter.awaitCaughtUp();
            report(meter.step("With a backlog", rates.getLast(), duration));
            mirror.cluster().run("resume apply").succeeded();
            mirror.cluster()
                    .awaitStatus(
                            status -> Objects.requireNonNullElse(status.pendingRows(), backlogRows) < backlogRows / 2);
            meter.warmUp(rates.getFirst(), warmUp);
            report(meter.step("After the backlog", rates.getLast(), duration));
        }
    }

    private void tour(Primary primary, Server server, Meter meter, Checks checks) throws SQLException {
        meter.awaitCaughtUp();
        checks.compare(
                Checks.tour(portal().templates(), tenants, new Random(seed)),
                secured(server.address()),
                secured(Address.of(primary.postgres())));
    }

    private void report(Step step) {
        steps.add(step);
        System.out.println(step.describe());
    }

    private Meter meter(Primary primary, Server server, Consumer<Visit> witness) throws SQLException {
        Visitors.Audience audience = viewers.isEmpty()
                ? Visitors.Audience.everyone(tenants)
                : Visitors.Audience.tenants(viewers.getFirst(), viewers.getLast());
        return new Meter(
                primary,
                server,
                secured(server.address()),
                connections,
                new Visitors(portal().templates(), audience, seed, seed),
                witness);
    }

    private Address secured(Address address) {
        return withoutRowSecurity ? address.withoutRowSecurity() : address;
    }

    private Portal portal() {
        return new Portal(folder.toAbsolutePath());
    }

    private Cores cores() {
        return new Cores(0, coreCount - 1);
    }

    private List<String> postgresSettings() {
        return List.of(
                "max_connections = " + (connections + 150),
                "random_page_cost = 1.1",
                "jit = off",
                "work_mem = 32MB",
                "maintenance_work_mem = 512MB",
                "effective_cache_size = " + gigabytes + "GB",
                "max_wal_size = " + gigabytes * 256 + "MB",
                "shared_buffers = " + gigabytes * 256 + "MB");
    }

    private List<String> mirrorSettings() {
        Map<String, String> all = new LinkedHashMap<>();
        List.of("capture", "apply", "store")
                .forEach(role -> all.put(role + ".heap", Math.max(1, gigabytes / 4) + "GB"));
        all.put("query.heap", gigabytes + "GB");
        all.put("query.disk_cache", Math.max(1, gigabytes / 2) + "GB");
        all.putAll(settings);
        return all.entrySet().stream().map(Object::toString).toList();
    }
}
