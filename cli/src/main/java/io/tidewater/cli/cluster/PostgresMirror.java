package io.tidewater.cli.cluster;

import com.google.common.collect.Streams;
import io.tidewater.base.AdminClient;
import io.tidewater.base.ClusterConfig;
import io.tidewater.base.Environment;
import io.tidewater.base.Gauges;
import io.tidewater.base.Role;
import io.tidewater.base.Settings;
import io.tidewater.base.SourceStatus;
import io.tidewater.base.UserError;
import io.tidewater.objects.ObjectStore;
import io.tidewater.postgres.PostgresCaptureNode;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.postgres.facts.Preview;
import io.tidewater.postgres.history.PositionShift;
import io.tidewater.postgres.history.Primaries;
import io.tidewater.postgres.history.SlotClaim;
import io.tidewater.postgres.history.Trace;
import io.tidewater.postgres.install.ChoiceHistory;
import io.tidewater.postgres.install.Dependents;
import io.tidewater.postgres.install.Exclusions;
import io.tidewater.postgres.install.IncludedTables;
import io.tidewater.postgres.install.Installation;
import io.tidewater.postgres.install.InstalledSettings;
import io.tidewater.postgres.install.LogBound;
import io.tidewater.postgres.install.OtherMirror;
import io.tidewater.postgres.install.PartingRecord;
import io.tidewater.postgres.install.Readiness;
import io.tidewater.postgres.install.TestedVersions;
import io.tidewater.postgres.slot.SlotState;
import io.tidewater.query.system.Unserved;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.SourcePreview;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;

/** What the commands do beyond the usual when a cluster mirrors a real PostgreSQL. */
public final class PostgresMirror {
    private static final Duration POLL = Duration.ofMillis(100);
    private static final Duration PATIENCE = Duration.ofSeconds(3);
    private static final Duration CATCH_UP_PATIENCE = Duration.ofSeconds(30);

    private PostgresMirror() {}

    public static boolean isUsedBy(ClusterConfig config) {
        return !config.get(Settings.SOURCE_URL).isEmpty();
    }

    /** Prints what mirroring does to the database, or throws with what is missing there. */
    public static void check(ClusterConfig config) {
        show(config, Readiness.check(config));
    }

    /** The same, and the views, functions and policies that queries could not use. */
    public static void checkWhole(ClusterConfig config) {
        List<SourcePreview> preview = new ArrayList<>();
        show(config, Readiness.check(config, link -> preview.add(Preview.of(SourceDatabase.of(config), link))));
        List<String> unserved = Unserved.in(preview.getFirst());
        System.out.println(
                unserved.isEmpty()
                        ? "Queries can use all its views, functions and policies."
                        : "Queries that use one of these need the companion, and where that cannot help they will be refused:");
        unserved.forEach(line -> System.out.println("  - " + line));
    }

    /** Checks the database of a mirror that exists, and sets it up again. Capture is restarted if its choice differs. */
    public static void reinstall(LocalCluster cluster, String source) {
        Consumer<SourceConnection> overrule = link -> {
            if (Trace.overrule(link)) {
                System.out.println(
                        "Capture did not take this server for the primary. It now follows it, and gives up the commits that it lacks.");
            }
            if (PositionShift.allowWide(link)) {
                System.out.println("Positions now pass 2^53.");
            }
        };
        if (source.isEmpty()) {
            reinstall(cluster, overrule);
            return;
        }
        ClusterConfig config = cluster.config().forSource(source);
        show(config, Readiness.checkAgain(config));
        try (SourceConnection link = Primaries.sole(config).connect()) {
            Installation.install(link, config);
            overrule.accept(link);
        }
    }

    /** Gives the database the file's choice of tables and columns, for a command that starts no capture to do that. */
    public static void recordChoice(LocalCluster cluster) {
        ClusterConfig config = cluster.config();
        if (ask(config, link -> Installation.exists(link) && hasOtherChoice(link, config))
                .orElseGet(() -> Exclusions.areSet(config))) {
            reinstall(cluster, _ -> {});
        }
    }

    private static boolean hasOtherChoice(SourceConnection link, ClusterConfig config) {
        return Exclusions.awaitRestart(link, config)
                || !ChoiceHistory.inDatabase(link).present().equals(Exclusions.choice(config));
    }

    private static void reinstall(LocalCluster cluster, Consumer<SourceConnection> afterwards) {
        ClusterConfig config = cluster.config();
        show(config, Readiness.checkAgain(config));
        boolean changed;
        try (SourceConnection link = Primaries.sole(config).connect()) {
            requireIncludedTables(link, config);
            changed = hasOtherChoice(link, config);
            List<String> outdated = changed ? runningCapture(cluster) : List.of();
            if (!outdated.isEmpty() && Installation.exists(link)) {
                // No node is stopped that would then refuse to start with the file's exclusions.
                requireMatches(config, earlier -> InstalledSettings.requireMatches(link, config, earlier));
            }
            var restart = new CaptureRestart(cluster, outdated);
            restart.around(() -> {
                new PartingRecord(cluster.dir()).install(link, config);
                afterwards.accept(link);
            });
            restart.awaitStart();
        }
        if (Exclusions.areSet(config)) {
            System.out.println(
                    "Tables and columns that the mirror has withheld stay out, even if they are listed above.");
        }
        ChoiceInForce.await(cluster, changed);
    }

    private static void show(ClusterConfig config, List<String> plan) {
        System.out.printf("In %s, Tidewater:%n", SourceDatabase.of(config));
        plan.forEach(line -> System.out.println("  - " + line));
        ask(config, PostgresMirror::otherMirrors).orElse(List.of()).forEach(System.out::println);
    }

    static void install(ClusterConfig config) {
        try (SourceConnection link = Primaries.sole(config).connect()) {
            requireIncludedTables(link, config);
            Installation.install(link, config);
        }
    }

    private static void requireIncludedTables(SourceConnection link, ClusterConfig config) {
        requireMatches(config, earlier -> IncludedTables.requireMatches(link, config, earlier));
    }

    /** A restored database may lack what a pattern names, and then only the mirror tells that from a slip. */
    private static void requireMatches(ClusterConfig config, Consumer<Attributes> checkGivenEarlierChoice) {
        try {
            checkGivenEarlierChoice.accept(Attributes.NONE);
        } catch (UserError refusal) {
            try (var questions = new StoreQuestions(config)) {
                checkGivenEarlierChoice.accept(questions
                        .ask(store -> PostgresCaptureNode.recordedChoice(config, store))
                        .orElseThrow(() -> new UserError(refusal.getMessage()
                                + " The store, which knows whether it was set before, does not answer.")));
            }
        }
    }

    /** Returns false if there was nothing to remove. */
    public static boolean uninstall(LocalCluster cluster) {
        if (!cluster.config().furtherSources().isEmpty()) {
            throw new UserError("The cluster has further sources. Remove each first, as with `tidewater %s`."
                    .formatted(removal(
                            cluster.config(), cluster.config().furtherSources().getFirst())));
        }
        try (SourceConnection link = Primaries.sole(cluster.config()).connect()) {
            Dependents.requireNone(link);
            List<String> stopped = stopCapture(cluster);
            if (!stopped.isEmpty()) {
                System.err.printf(
                        "This command has stopped %s. If it fails, `tidewater up` resumes the mirror%s.%n",
                        String.join(" and ", stopped),
                        Exclusions.areSet(cluster.config()) ? ", after `tidewater postgres install`" : "");
            }
            new PartingRecord(cluster.dir()).save(link);
            return Installation.uninstall(link, System.err::println);
        }
    }

    /** Returns the names of those that ran. */
    static List<String> stopCapture(LocalCluster cluster) {
        List<String> running = runningCapture(cluster);
        cluster.requireMayStop(running);
        running.forEach(cluster::stop);
        return running;
    }

    private static List<String> runningCapture(LocalCluster cluster) {
        return cluster.config().nodes(Role.CAPTURE).stream()
                .map(node -> node.name())
                .filter(name -> cluster.process(name).isPresent())
                .toList();
    }

    /** Starts the cluster. A capture node that runs with another choice of tables and columns is restarted. */
    public static void up(LocalCluster cluster) {
        if (new PartingRecord(cluster.dir()).exists()
                && ask(cluster.config(), Installation::exists).orElse(false)) {
            throw PartingRecord.awaitsInstall();
        }
        if (awaitsRestart(cluster.config())) {
            stopCapture(cluster);
        }
        cluster.up();
        if (awaitsRestart(cluster.config())) {
            throw new UserError(
                    "Capture still runs with another choice of tables and columns, and `up` did not start it. Restart it with this cluster's file.");
        }
    }

    private static boolean awaitsRestart(ClusterConfig config) {
        return ask(config, link -> Exclusions.awaitRestart(link, config)).orElse(false);
    }

    /** Capture serves once the first copy is in the store. This waits until query nodes show it too. */
    public static void awaitFirstCopy(LocalCluster cluster) {
        double copied = gauge(cluster, Role.CAPTURE, Gauges.CAPTURED_POSITION);
        while (gauge(cluster, Role.QUERY, Gauges.LIVE_POSITION) < copied) {
            Environment.SYSTEM.sleep(POLL);
        }
        // After a short outage, the application should be able to write once `up` has returned.
        Instant deadline = Instant.now().plus(CATCH_UP_PATIENCE);
        while (Instant.now().isBefore(deadline)
                && bound(cluster.config()).filter(LogBound::refusesWrites).isPresent()) {
            Environment.SYSTEM.sleep(POLL);
        }
    }

    private static Optional<LogBound> bound(ClusterConfig config) {
        return ask(config, LogBound::measure).flatMap(Function.identity());
    }

    /**
     * Refuses changed settings that capture would refuse. If the database is down, that is left to capture. So are the
     * patterns already in the file unless capture is up: the database may have been restored to before they were set, and
     * only the mirror's record then tells.
     */
    static void checkSettings(ClusterConfig config, ClusterConfig inFile) {
        var admin = new AdminClient(inFile);
        boolean captureIsUp = inFile.nodes(Role.CAPTURE).stream()
                .anyMatch(node -> admin.ask(node).join().up());
        Attributes earlier = captureIsUp ? Attributes.NONE : Exclusions.choice(inFile);
        var _ = ask(config, link -> {
            TestedVersions.require(link, SourceDatabase.of(config));
            IncludedTables.requireMatches(link, config, earlier);
            if (Installation.exists(link)) {
                InstalledSettings.requireMatches(link, config, earlier);
            }
            ChoiceHistory.inDatabase(link).refuseOldFile(inFile, config);
            return true;
        });
    }

    /** If the database is down, that is left to capture. */
    public static void recordBound(ClusterConfig config) {
        var _ = ask(config, link -> {
            LogBound.record(link, config);
            return true;
        });
    }

    /** If the database is down, that is left to capture. */
    static void requireOwnStore(ClusterConfig config, ObjectStore store) {
        var _ = ask(config, link -> {
            SlotClaim.requireOwnStore(link, config, store);
            return true;
        });
    }

    private static List<String> otherMirrors(SourceConnection link) {
        return OtherMirror.all(link).stream()
                .filter(other -> !other.isRead() || other.isNearItsBound())
                .map(OtherMirror::describe)
                .toList();
    }

    /** The bound on the log, other mirrors and the withheld columns, from the database itself, so that no node need be up. */
    public static List<String> state(ClusterConfig config) {
        return NamedSources.withFirst(config).stream()
                .flatMap(source -> stateOf(source).stream()
                        .map(line -> config.furtherSources().isEmpty()
                                ? line
                                : SourceStatus.prefix(source.shownSourceName()) + line))
                .toList();
    }

    private static List<String> stateOf(ClusterConfig config) {
        return ask(
                        config,
                        link -> Streams.concat(
                                        LogBound.measure(link).stream().flatMap(bound -> bound.describe().stream()),
                                        otherMirrors(link).stream(),
                                        Exclusions.withheld(link).stream())
                                .toList())
                .orElse(List.of());
    }

    public static String slotWarning(ClusterConfig config) {
        return NamedSources.withFirst(config).stream()
                .map(source -> slotWarningOf(source, removal(config, source.sourceName())))
                .collect(Collectors.joining(System.lineSeparator()));
    }

    private static String removal(ClusterConfig config, String source) {
        return source.isEmpty()
                ? "postgres uninstall"
                : "up --%s %s=".formatted(config.shards().contains(source) ? "shard" : "source", source);
    }

    private static String slotWarningOf(ClusterConfig config, String removal) {
        SourceDatabase database = SourceDatabase.of(config);
        if (ask(config, link -> SlotState.find(link).isEmpty()).orElse(false)) {
            return "%s holds no log for this mirror.".formatted(database);
        }
        Optional<LogBound> bound = bound(config);
        boolean guarded = bound.map(LogBound::guarded)
                .orElse(config.get(Settings.SOURCE_GUARD).equals("on"));
        return "The replication slot %s keeps holding log in %s until the next `up`. %s `tidewater %s` removes it."
                .formatted(
                        database.name(),
                        database,
                        guarded
                                ? "Writes to mirrored tables will stop %s."
                                        .formatted(
                                                bound.map(LogBound::whenReached).orElse("at source.max_backlog"))
                                : "Nothing bounds that log, because source.guard is off.",
                        removal);
    }

    /** Empty if the database does not answer, which capture reports. */
    private static <T> Optional<T> ask(ClusterConfig config, Function<SourceConnection, T> question) {
        return Primaries.askLastFollowed(config, PATIENCE, question);
    }

    /** The least value among the nodes of a role. One that has served may stop for a while, as for a new copy. */
    private static double gauge(LocalCluster cluster, Role role, String name) {
        return cluster.awaitServing().nodes().stream()
                .filter(node -> node.role() == role)
                .mapToDouble(node -> node.gauges().getOrDefault(name, 0).doubleValue())
                .min()
                .orElseThrow(() -> new UserError("The cluster has no %s node.".formatted(role)));
    }
}
