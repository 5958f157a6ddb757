package io.tidewater.cli.command;

import io.tidewater.base.Role;
import io.tidewater.base.Settings;
import io.tidewater.base.Units;
import io.tidewater.base.UserError;
import io.tidewater.bench.Report;
import io.tidewater.bench.Run;
import io.tidewater.bench.RunOptions;
import io.tidewater.bench.Scenario;
import io.tidewater.bench.check.PortalChecker;
import io.tidewater.bench.dashboard.HistoryQuery;
import io.tidewater.bench.kestrel.Tenants;
import io.tidewater.bench.kestrel.Workload;
import io.tidewater.bench.portal.PortalOptions;
import io.tidewater.bench.scenario.AdHoc;
import io.tidewater.bench.scenario.DeepBacklog;
import io.tidewater.bench.scenario.Drain;
import io.tidewater.bench.scenario.Endurance;
import io.tidewater.bench.scenario.GiantTransaction;
import io.tidewater.bench.scenario.MainJob;
import io.tidewater.bench.scenario.Maintenance;
import io.tidewater.bench.scenario.OneFailedNode;
import io.tidewater.bench.scenario.PortalJob;
import io.tidewater.bench.scenario.Ramp;
import io.tidewater.bench.scenario.RetentionBound;
import io.tidewater.chaos.fault.Network;
import io.tidewater.cli.cluster.BenchedCluster;
import io.tidewater.cli.cluster.LocalCluster;
import io.tidewater.cli.cluster.ModelFolder;
import io.tidewater.cli.cluster.ModelMachine;
import io.tidewater.history.HistoryName;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "bench",
        description =
                "Runs a freight company's peak traffic and dashboards, checks the answers, and prints the figures. Exits 1 if a gate is missed.",
        footer = {
            "%nExamples:",
            "  tidewater bench --rate 500 --analysts 10 --start-rows 1M --warm-up 10s --duration 1m",
            "  tidewater bench --variant lived_in --start-rows 300M --history-queries h1,h2,h3",
            "  tidewater bench portal --queries 500 --rate 500 --start-rows 5M --warm-up 20s --duration 1m",
            "  tidewater bench portal --model 16 --queries 1000,5000,10000",
            "  tidewater bench giant --rows 5M"
        })
public final class BenchCommand implements Callable<Integer> {
    private static final long FULL_ROWS = 20_000_000_000L;

    enum Name {
        MAIN,
        PORTAL,
        MAINTENANCE,
        GIANT,
        BACKLOG,
        DRAIN,
        ENDURANCE,
        BOUND,
        FAILURE,
        RAMP,
        ADHOC
    }

    @Parameters(
            arity = "0..1",
            paramLabel = "SCENARIO",
            description =
                    "main (the default), portal, giant, backlog, drain, endurance, bound, failure, maintenance, ramp or adhoc.")
    Name name = Name.MAIN;

    @Option(names = "--rate", description = "Commits offered each second (default: 25000).")
    int rate = 25_000;

    @Option(
            names = "--analysts",
            description = "Dashboards, each sending one query a second (default: 200, or none beside the portal).")
    @Nullable
    Integer analysts;

    @Option(
            names = "--queries",
            split = ",",
            description =
                    "The portal's queries of tenants each second, in any scenario (default: none; portal 10000). With several, portal goes through them in steps.")
    List<Integer> queries = new ArrayList<>();

    @Option(
            names = "--model",
            paramLabel = "N",
            description =
                    "Runs every Nth tenant of the portal at its full size, with the commits, queries, cores and caches cut to match. The history stays in --dir for the next run.")
    @Nullable
    Integer model;

    @Option(
            names = "--cached",
            paramLabel = "SHARE",
            description = "Cuts a model's caches to this share of its tables' bytes, such as 0.5 or 0.125.")
    @Nullable
    Double cached;

    @Option(
            names = "--trained",
            description =
                    "Goes on from --train-only. A model goes back to the end of its last training, with empty query nodes.")
    boolean trained;

    @Option(
            names = "--train-only",
            description = "Loads and trains the cluster in --dir, and ends before the first commit of the traffic.")
    boolean trainOnly;

    @Option(names = "--analyses", description = "The portal's queries across all tenants each second (default: 5).")
    double analyses = 5;

    @Option(
            names = "--templates-seed",
            description = "Decides which of the portal's templates are popular (default: the seed).")
    @Nullable
    Long templatesSeed;

    @Option(
            names = "--start-rows",
            converter = Count.class,
            description = "Rows applied before traffic starts (default: 100M; a model's share of 20B).")
    @Nullable
    Long startRows;

    @Option(names = "--tables", description = "Tables in all (default: 60).")
    int tables = 60;

    @Option(names = "--variant", split = ",", description = "amendments, uuid_keys, spread or lived_in.")
    Set<Workload.Variant> variants = new TreeSet<>();

    @Option(names = "--history-queries", split = ",", description = "Any of h1 to h5, to run beside the dashboards.")
    Set<HistoryQuery> historyQueries = new TreeSet<>();

    @Option(names = "--history-timeout", description = "For each of h1 to h4; h5 gets 30 times this (default: 10s).")
    Duration historyTimeout = Duration.ofSeconds(10);

    @Option(
            names = "--training",
            description =
                    "Queries with other parameters before any traffic (default: none; with the portal, until it is indexed).")
    @Nullable
    Duration training;

    @Option(
            names = "--drivers",
            split = ",",
            paramLabel = "HOST:PORT",
            converter = DriverCommand.Address.class,
            description = "Leaves the analysts to `tidewater driver` on these machines.")
    List<InetSocketAddress> drivers = new ArrayList<>();

    @Option(
            names = "--balancer",
            paramLabel = "HOST:PORT",
            converter = DriverCommand.Address.class,
            description = "Reads the mirror through this load balancer.")
    @Nullable
    InetSocketAddress balancer;

    @Option(
            names = "--patience",
            description = "How long writers wait for a silent node, and analysts twice that (default: 1m; failure 2s).")
    @Nullable
    Duration patience;

    @Option(names = "--warm-up", description = "Traffic before anything is measured (default: 1m).")
    Duration warmUp = Duration.ofMinutes(1);

    @Option(
            names = "--duration",
            description =
                    "The measured time (default: 5m; endurance 30m), or that of each step or phase of other scenarios (30s).")
    @Nullable
    Duration duration;

    @Option(
            names = "--rows",
            converter = Count.class,
            description = "The size of the giant transaction (default: 5M), or of the backlog (30M; bound 2M).")
    @Nullable
    Long rows;

    @Option(names = "--fail", split = ",", description = "The roles that the failure scenario hits (default: all).")
    List<Role> failedRoles = List.of(Role.values());

    @Option(
            names = "--fault",
            split = ",",
            description = "Its faults: kill, pause, wipe or, with --isolate, cut_off (default: all).")
    List<OneFailedNode.Fault> faults = new ArrayList<>();

    @Mixin
    IsolateOption isolate = new IsolateOption();

    @Option(names = "--seed", description = "Repeats a run's data (default: a fresh one).")
    @Nullable
    Long seed;

    @Option(names = "--timeline", paramLabel = "FILE", description = "Writes each second's figures as CSV.")
    @Nullable
    Path timeline;

    @Option(names = "--query-log", paramLabel = "FILE", description = "Writes each of the portal's queries as CSV.")
    @Nullable
    Path queryLog;

    @Mixin
    TrafficCluster cluster = new TrafficCluster();

    static final class Count implements ITypeConverter<Long> {
        @Override
        public Long convert(String text) {
            return Units.count(text);
        }
    }

    @Override
    public Integer call() throws SQLException, IOException {
        if (isolate.mustRerun()) {
            return isolate.rerun();
        }
        Scenario scenario = scenario();
        Optional<Network> network = isolate.network();
        if (historyTimeout.toSeconds() < 1 || historyTimeout.toSeconds() > 60) {
            throw new UserError("--history-timeout must be between 1s and 1m.");
        }
        Workload workload = workload(scenario);
        Optional<PortalOptions> portal = portal(workload);
        var history = new HistoryName(workload.startRows(), workload.seed(), workload.tenants());
        Map<String, String> settings = new HashMap<>(scenario.settings());
        if (workload.isLivedIn()) {
            settings.put(Settings.SOURCE_BASE_ROWS.name(), history.toString());
        }
        Optional<ModelMachine> machine = machine(history);
        LocalCluster local = machine.isPresent()
                ? cluster.up(machine.get(), settings, trained)
                : cluster.up(Map.of(Role.SOURCE, name == Name.FAILURE ? 3 : 1), settings, network);
        var benched = new BenchedCluster(local, network, Optional.ofNullable(balancer));
        var options = new RunOptions(
                Objects.requireNonNullElse(training, hasPortal() ? Duration.ofHours(1) : Duration.ZERO),
                warmUp,
                historyQueries,
                historyTimeout,
                drivers,
                Optional.ofNullable(timeline),
                Optional.ofNullable(queryLog),
                portal,
                hasPortal(),
                trained,
                () -> machine.ifPresent(own -> {
                    new ModelFolder(local).keepTraining();
                    own.leaveCoresToQueryNodes(local);
                }));
        if (trainOnly) {
            return Run.train(benched, workload, options) ? 0 : 1;
        }
        Report report = Run.execute(benched, workload, scenario, options);
        report.print(System.out);
        return report.passed() ? 0 : 1;
    }

    private boolean hasPortal() {
        return name == Name.PORTAL || !queries.isEmpty() || model != null;
    }

    private List<Integer> steps() {
        if (queries.size() > 1 && name != Name.PORTAL) {
            throw new UserError("Only `bench portal` goes in steps. Give --queries one number.");
        }
        return queries.isEmpty() ? List.of(10_000) : queries;
    }

    private Duration portalStep() {
        return Objects.requireNonNullElse(duration, Duration.ofSeconds(steps().size() == 1 ? 300 : 30));
    }

    private Optional<ModelMachine> machine(HistoryName history) {
        if (model == null) {
            if (cached != null) {
                throw new UserError("--cached needs --model.");
            }
            if ((trained || trainOnly)
                    && !(LocalCluster.exists(cluster.dir) && variants.contains(Workload.Variant.LIVED_IN))) {
                throw new UserError("--trained and --train-only need --model, or a cluster with a history in --dir.");
            }
            return Optional.empty();
        }
        if (model < 2) {
            throw new UserError("--model must be at least 2.");
        }
        if (analysts != null || !historyQueries.isEmpty() || !drivers.isEmpty() || isolate.wanted) {
            throw new UserError(
                    "A model has only the portal, on one machine. Leave out --analysts, --history-queries, --drivers and --isolate.");
        }
        return Optional.of(new ModelMachine(
                history, cached == null ? OptionalDouble.empty() : OptionalDouble.of(cached), cluster.shape.plan()));
    }

    private Optional<PortalOptions> portal(Workload workload) {
        if (!hasPortal()) {
            if (workload.analysts() == 0) {
                throw new UserError("A run needs at least 1 analyst, or --queries.");
            }
            return Optional.empty();
        }
        if (tables < PortalOptions.FEWEST_TABLES) {
            throw new UserError("The portal needs at least %d tables.".formatted(PortalOptions.FEWEST_TABLES));
        }
        System.out.printf(
                "PostgreSQL %d will check the portal's answers.%n",
                PortalChecker.programs().version());
        return Optional.of(new PortalOptions(
                steps(),
                portalStep().toMillis(),
                warmUp.toMillis(),
                analyses,
                Objects.requireNonNullElse(templatesSeed, workload.seed()),
                workload.tenants()));
    }

    /** A cluster that has a history decides the seed and the starting rows. */
    private Workload workload(Scenario scenario) {
        if (cluster.shape.settings.values().containsKey(Settings.SOURCE_BASE_ROWS.name())) {
            throw new UserError("Give source.base_rows to `tidewater up`, or use --variant lived_in.");
        }
        Optional<HistoryName> history = LocalCluster.exists(cluster.dir)
                ? HistoryName.of(LocalCluster.open(cluster.dir).config())
                : Optional.empty();
        Tenants tenants = model == null ? Tenants.ALL : new Tenants(model);
        if (tenants.isModel()) {
            variants.add(Workload.Variant.LIVED_IN);
        }
        if (history.isEmpty()
                && variants.contains(Workload.Variant.LIVED_IN)
                && (LocalCluster.exists(cluster.dir) || !cluster.shape.sources.isEmpty())) {
            throw new UserError("lived_in needs a new cluster with the built-in source, or one with source.base_rows.");
        }
        if (name == Name.PORTAL
                && !LocalCluster.exists(cluster.dir)
                && cluster.shape.sources.isEmpty()
                && !variants.contains(Workload.Variant.UUID_KEYS)) {
            variants.add(Workload.Variant.LIVED_IN);
        }
        HistoryName fallback = history.orElseGet(() -> new HistoryName(
                tenants.isModel() ? FULL_ROWS : 100_000_000,
                ThreadLocalRandom.current().nextLong(1L << 48)));
        var chosen = new HistoryName(
                Objects.requireNonNullElse(startRows, fallback.rows()),
                Objects.requireNonNullElse(seed, fallback.seed()),
                tenants);
        if (history.isPresent()) {
            if (!chosen.equals(fallback)) {
                throw new UserError("The cluster's history is %s. Leave out --start-rows and --seed, and %s."
                        .formatted(
                                fallback,
                                fallback.tenants().isModel()
                                        ? "give --model " + fallback.tenants().every()
                                        : "--model"));
            }
            variants.add(Workload.Variant.LIVED_IN);
        }
        return new Workload(
                chosen.seed(),
                (int) Math.ceil(rate * tenants.share()),
                Objects.requireNonNullElse(analysts, hasPortal() ? 0 : 200),
                chosen.rows(),
                tables,
                variants,
                Objects.requireNonNullElse(patience, scenario.patience()),
                tenants);
    }

    private List<OneFailedNode.Fault> faults() {
        List<OneFailedNode.Fault> possible = Stream.of(OneFailedNode.Fault.values())
                .filter(fault -> isolate.wanted || fault != OneFailedNode.Fault.CUT_OFF)
                .toList();
        if (!possible.containsAll(faults)) {
            throw new UserError("The fault cut_off needs --isolate.");
        }
        return faults.isEmpty() ? possible : faults;
    }

    private Scenario scenario() {
        Duration phase = Objects.requireNonNullElse(duration, Duration.ofSeconds(30));
        return switch (name) {
            case MAIN -> new MainJob(Objects.requireNonNullElse(duration, Duration.ofMinutes(5)));
            case PORTAL -> new PortalJob(new MainJob(portalStep()), steps());
            case MAINTENANCE -> new Maintenance(phase);
            case ENDURANCE -> new Endurance(Objects.requireNonNullElse(duration, Duration.ofMinutes(30)));
            case GIANT -> new GiantTransaction(phase, Objects.requireNonNullElse(rows, 5_000_000L));
            case BACKLOG -> new DeepBacklog(phase, Objects.requireNonNullElse(rows, 30_000_000L));
            case DRAIN -> new Drain(Objects.requireNonNullElse(rows, 30_000_000L));
            case BOUND -> new RetentionBound(phase, 100 * Objects.requireNonNullElse(rows, 2_000_000L));
            case FAILURE -> new OneFailedNode(phase, failedRoles, faults());
            case RAMP -> new Ramp(phase);
            case ADHOC -> new AdHoc();
        };
    }
}
