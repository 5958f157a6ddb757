package io.tidewater.postgres;

import io.tidewater.base.ClusterConfig;
import io.tidewater.base.Environment;
import io.tidewater.base.Gauges;
import io.tidewater.base.Metrics;
import io.tidewater.base.Node;
import io.tidewater.base.NodeContext;
import io.tidewater.base.NodeReport;
import io.tidewater.base.Settings;
import io.tidewater.base.SourceStatus;
import io.tidewater.base.UserError;
import io.tidewater.capture.CaptureWorker;
import io.tidewater.objects.ObjectStore;
import io.tidewater.postgres.history.Bookmark;
import io.tidewater.postgres.history.CatalogStore;
import io.tidewater.postgres.history.Primaries;
import io.tidewater.postgres.install.Exclusions;
import io.tidewater.postgres.install.Installation;
import io.tidewater.postgres.install.LogBound;
import io.tidewater.postgres.install.OtherMirror;
import io.tidewater.postgres.install.RecordedChoice;
import io.tidewater.postgres.schema.MirrorCatalog;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.SourceCursor;
import io.tidewater.table.source.SourceMark;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Runs capture beside a real PostgreSQL. Its disk is only a cache: all its state is in the metalog. */
public final class PostgresCaptureNode implements Node {
    /** Of the bound on retained log, the share at which the operator is warned. */
    private static final double WARNING_SHARE = 0.75;

    private static final int MAX_TABLES_NAMED = 10;
    private static final Duration NOTABLE_SILENCE = Duration.ofSeconds(5);

    private static final Duration NOTABLE_STREAM_SILENCE = Duration.ofSeconds(20);

    private final NodeContext context;
    private final WatchedStore store;
    private final PostgresSource source;
    private final FurtherDatabases further;
    private final CaptureWorker capture;

    private PostgresCaptureNode(NodeContext context, WatchedStore store) {
        this.context = context;
        this.store = store;
        this.source = new PostgresSource(context, store);
        source.witnesses().start();
        this.further = new FurtherDatabases(context, store);
        this.capture = CaptureWorker.start(context, store, source, further);
        register(context.metrics());
        Stream.concat(Stream.of(firstName()), further.wanted().stream())
                .forEach(name -> register(context.metrics(), name));
    }

    /** The figures of one of several sources. */
    private void register(Metrics metrics, String name) {
        String label = SourceStatus.label(name);
        Supplier<Optional<SourceMark>> mark = () -> markOf(name);
        Supplier<Optional<LogFollower.Progress>> progress =
                () -> markOf(name).map(_ -> sources().get(name)).flatMap(PostgresSource::progress);
        metrics.watch(SourceStatus.CAPTURED_POSITION, label, mark, SourceMark::position);
        metrics.watch(
                SourceStatus.COPIED, label, mark, it -> isCopied(it.source().name()) ? 1 : 0);
        metrics.watch(
                SourceStatus.LAG_SECONDS,
                label,
                () -> mark.get().filter(it -> it.freshAsOfMicros() > 0),
                it -> Math.max(
                        0,
                        Duration.between(it.freshAsOf(), context.environment().now())
                                        .toMillis()
                                / 1e3));
        metrics.watch(
                SourceStatus.POSITION, label, () -> progress.get().flatMap(PostgresCaptureNode::endOfLog), end -> end);
        metrics.watch(
                SourceStatus.BACKLOG_BYTES,
                label,
                () -> progress.get().flatMap(LogFollower.Progress::health),
                PostgresCaptureNode::backlog);
    }

    private Optional<SourceMark> markOf(String name) {
        return capture.published()
                .flatMap(entry -> entry.head().sources().stream()
                        .filter(mark -> mark.source().name().equals(name))
                        .findAny());
    }

    private boolean isCopied(String name) {
        return capture.published()
                .flatMap(entry -> entry.source(name).flatMap(scope -> entry.cursorOf(scope.number())))
                .filter(cursor -> Bookmark.of(cursor).complete())
                .isPresent();
    }

    /** By name. */
    private Map<String, PostgresSource> sources() {
        Map<String, PostgresSource> all = new TreeMap<>(further.opened());
        all.put(firstName(), source);
        return all;
    }

    private String firstName() {
        return context.config().shownSourceName();
    }

    private boolean isStandingBy() {
        return capture.isStandingBy()
                || (source.isStandingBy() && markOf(firstName()).isEmpty());
    }

    /** As a position of that source. */
    private static Optional<Long> endOfLog(LogFollower.Progress progress) {
        return progress.health().map(health -> health.endOfLog() + progress.positionShift());
    }

    /** The position that the mirror would have with all of the first source's log. */
    private long positionWith(long endOfLog) {
        return capture.published()
                .map(entry -> entry.through().value()
                        + Math.max(0, endOfLog - entry.head().positionIn(0)))
                .orElse(endOfLog);
    }

    private void register(Metrics metrics) {
        Supplier<Optional<PostgresSource>> active = () -> Optional.of(source).filter(_ -> !isStandingBy());
        metrics.watch(
                "row_index_loads_total",
                "Tables read from the mirror to index their rows.",
                active,
                PostgresSource::indexLoads);
        metrics.watch(
                "large_value_lookups_total",
                "Searches of the mirror for values that updates left out.",
                active,
                PostgresSource::valueLookups);
        Supplier<Optional<LogFollower.Progress>> progress = () -> active.get().flatMap(PostgresSource::progress);
        metrics.watch(Gauges.COMMITS, "The source's commits.", progress, LogFollower.Progress::commits);
        metrics.watch(
                "catch_ups_total", "Times that capture had to catch up.", progress, LogFollower.Progress::catchUps);
        metrics.watch(
                "standby_stretches_total",
                "Stretches of WAL that a standby decoded.",
                progress,
                LogFollower.Progress::standbyStretches);
        metrics.watch(
                "standby_reads_total",
                "Reads of copies and audits that a standby served.",
                progress,
                LogFollower.Progress::standbyReads);
        metrics.watch(
                "large_value_snapshot_reads_total",
                "Reads of large values from an older snapshot.",
                progress,
                LogFollower.Progress::trailingReads);
        metrics.watch(
                "catch_up_hand_overs_total",
                "Catch-ups that ended in a hand-over to another slot.",
                progress,
                LogFollower.Progress::handOvers);
        metrics.watch(
                "failed_catch_ups_total", "Catch-ups that failed.", progress, LogFollower.Progress::failedCatchUps);
        metrics.watch(
                "stream_stalls_total",
                "Times that the stream of changes stalled.",
                progress,
                LogFollower.Progress::stalls);
        metrics.watch(
                "streamed_changes_total",
                "Changes received before their transactions committed.",
                progress,
                LogFollower.Progress::streamedMessages);
        metrics.watch(
                "transactions_read_again_total",
                "Transactions that were decoded again.",
                progress,
                LogFollower.Progress::rereads);
        metrics.watch("copied_rows_total", "Rows read by copies.", progress, LogFollower.Progress::copiedRows);
        metrics.watch(
                "audited_rows_total", "Rows compared with the source.", progress, LogFollower.Progress::auditedRows);
        metrics.watch(
                "audit_repairs_total",
                "Tables that differed from the source, and were copied again.",
                progress,
                LogFollower.Progress::auditRepairs);
        metrics.watch(
                Gauges.SOURCE_POSITION,
                "The position of the source's last commit.",
                () -> progress.get().flatMap(PostgresCaptureNode::endOfLog),
                this::positionWith);
        metrics.watch(
                Gauges.SOURCE_BACKLOG_BYTES,
                "Log that the source holds for capture.",
                () -> progress.get().flatMap(LogFollower.Progress::health),
                PostgresCaptureNode::backlog);
    }

    private static long backlog(Housekeeper.Health health) {
        return Math.max(0, health.endOfLog() - health.slot().confirmed());
    }

    public static Node start(NodeContext context, ObjectStore store) {
        try {
            Files.createDirectories(context.self().dataDir());
        } catch (IOException e) {
            throw new UserError(
                    "Cannot use the folder %s: %s".formatted(context.self().dataDir(), e.getMessage()), e);
        }
        recordBound(context.config());
        context.config()
                .furtherSources()
                .forEach(name -> context.environment()
                        .io()
                        .execute(() -> recordBound(context.config().forSource(name))));
        return new PostgresCaptureNode(context, new WatchedStore(store, context.environment()));
    }

    /** A resume does it too, but only once the store answers, and that it does not may be why writes have stopped. */
    private static void recordBound(ClusterConfig config) {
        var _ = Primaries.askLastFollowed(config, NOTABLE_SILENCE, link -> {
            LogBound.record(link, config);
            return true;
        });
    }

    /** The mirror's position for a place in PostgreSQL's log. The two are equal unless the log has ever gone back. */
    public static long positionOf(long placeInLog, ClusterConfig config, ObjectStore store) {
        return placeInLog
                + Bookmark.newestCursor(config, store)
                        .map(cursor -> Bookmark.of(cursor).positionShift())
                        .orElse(0L);
    }

    /** Its history changes with each new copy of everything. */
    public static Optional<SourceCursor> lastPublished(ClusterConfig config, ObjectStore store) {
        return Bookmark.newestCursor(config, store);
    }

    /** The choice of tables and columns under which the mirror last published, as far as the store tells. */
    public static Attributes recordedChoice(ClusterConfig config, ObjectStore store) {
        return publishedCatalog(config, store)
                .flatMap(catalog -> RecordedChoice.of(catalog).settings())
                .orElse(Attributes.NONE);
    }

    /** Whether the mirror last published with every table described under the choice of these settings. */
    public static boolean publishesByChoice(ClusterConfig config, ObjectStore store) {
        MirrorCatalog.Stored catalog = publishedCatalog(config, store).orElse(MirrorCatalog.Stored.EMPTY);
        RecordedChoice recorded = RecordedChoice.of(catalog);
        return recorded.settings().orElse(Attributes.NONE).equals(Exclusions.choice(config))
                && recorded.isInForce(catalog);
    }

    private static Optional<MirrorCatalog.Stored> publishedCatalog(ClusterConfig config, ObjectStore store) {
        return Bookmark.newestCursor(config, store)
                .flatMap(cursor -> new CatalogStore(Environment.SYSTEM, store)
                        .load(Bookmark.of(cursor).catalog()));
    }

    @Override
    public NodeReport report() {
        NodeReport captured = capture.report();
        if (isStandingBy()) {
            return new NodeReport(
                    true,
                    false,
                    store.isLost()
                            ? List.of("It stands by, but its requests to the store have been failing.")
                            : List.of());
        }
        List<String> problems = new ArrayList<>(captured.problems());
        sources()
                .forEach((name, each) -> problemsOf(each)
                        .forEach(problem -> problems.add(
                                markOf(name).isPresent() ? SourceStatus.prefix(name) + problem : problem)));
        List<String> leaving = further.unwanted().stream()
                .filter(name -> markOf(name).isPresent())
                .toList();
        leaving.forEach(name ->
                problems.add(SourceStatus.prefix(name) + "It is being removed, and queries see its rows until then."));
        return new NodeReport(
                captured.serving()
                        && leaving.isEmpty()
                        && source.isComplete()
                        && source.followsChoice()
                        && further.wanted().stream().allMatch(this::isCopied),
                captured.leader(),
                problems);
    }

    private List<String> problemsOf(PostgresSource source) {
        List<String> problems = new ArrayList<>();
        if (source.isCreatingSlot()) {
            problems.add("Creating the replication slot, which waits for PostgreSQL's open transactions to end.");
        }

        if (source.isThrottled()) {
            problems.add("Capture is waiting, because apply is more than source.max_pending_rows behind.");
        }
        source.progress().ifPresent(progress -> {
            progress.recovery()
                    .ifPresent(reason -> problems.add("Copying every table again, because %s. %s until that is done."
                            .formatted(
                                    reason,
                                    markOf(firstName()).isEmpty()
                                            ? "The mirror stays at its last position"
                                            : "They stay as they were")));
            progress.lockWait()
                    .ifPresent(table -> problems.add(
                            "Waiting for a lock on %s, which another transaction holds.".formatted(table)));
            progress.standbyWait().ifPresent(problems::add);
            problems.addAll(progress.hostProblems());
            problems.addAll(progress.copies());
            if (progress.streamSilence().compareTo(NOTABLE_STREAM_SILENCE) > 0) {
                problems.add("PostgreSQL has sent no changes for %d s, though there is a commit each second."
                        .formatted(progress.streamSilence().toSeconds()));
                progress.health().stream()
                        .flatMap(health -> health.standbySlotsBehind().stream())
                        .map(
                                "PostgreSQL is waiting for the standby of the slot %s. Start that standby, or take its slot out of synchronized_standby_slots."
                                        ::formatted)
                        .forEach(problems::add);
            }
            progress.health().ifPresent(health -> problems.addAll(warnings(health, backlog(health))));
        });
        return problems;
    }

    private List<String> warnings(Housekeeper.Health health, long backlog) {
        List<String> warnings = new ArrayList<>();
        Duration silence = Duration.ofNanos(context.environment().nanoTime() - health.nanoTime());
        if (silence.compareTo(NOTABLE_SILENCE) > 0) {
            warnings.add("PostgreSQL has not answered for %d s.".formatted(silence.toSeconds()));
        }
        long bound = Installation.maxBacklog(context.config());
        if (backlog > WARNING_SHARE * bound) {
            warnings.add("PostgreSQL holds %d MB of log for the mirror, and source.max_backlog is %d MB. %s"
                    .formatted(
                            backlog >> 20,
                            bound >> 20,
                            context.get(Settings.SOURCE_GUARD).equals("on")
                                    ? "Past that, writes to mirrored tables are refused."
                                    : "Without source.guard=on it will go on growing."));
        }
        long headroom = health.slot().bytesUntilLost().orElse(Long.MAX_VALUE);
        long retained = health.endOfLog() - health.slot().restartPoint();
        if (backlog <= WARNING_SHARE * bound && health.countedLog() > WARNING_SHARE * bound) {
            warnings.add(
                    "PostgreSQL holds %d MB of log for the mirror, and source.max_backlog is %d MB. An open transaction keeps all log since its first write: end the oldest in pg_stat_activity or pg_prepared_xacts."
                            .formatted(retained >> 20, bound >> 20));
        }
        if (retained > WARNING_SHARE * ((double) retained + headroom)) {
            warnings.add(
                    "After %d MB more of log, max_slot_wal_keep_size makes PostgreSQL give up the slot, and every table is copied again."
                            .formatted(Math.max(0, headroom) >> 20));
        }
        health.others().stream()
                .filter(OtherMirror::isNearItsBound)
                .map(OtherMirror::describe)
                .forEach(warnings::add);
        health.tablesLeftOut().stream().limit(MAX_TABLES_NAMED).forEach(warnings::add);
        return warnings;
    }

    @Override
    public void close() {
        for (PostgresSource each : sources().values()) {
            each.witnesses().close();
            each.cancel();
        }
        capture.close();
        for (PostgresSource each : sources().values()) {
            each.close();
            each.awaitLastNote();
        }
    }
}
