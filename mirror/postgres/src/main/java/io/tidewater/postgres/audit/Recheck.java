package io.tidewater.postgres.audit;

import com.google.common.collect.Streams;
import io.tidewater.base.ClusterConfig;
import io.tidewater.base.Environment;
import io.tidewater.base.Position;
import io.tidewater.base.RepeatedJob;
import io.tidewater.postgres.connection.DatabaseException;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.connection.SourceConnections;
import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.postgres.copy.Copier;
import io.tidewater.postgres.copy.SourceDigests;
import io.tidewater.postgres.read.Standby;
import io.tidewater.postgres.read.StandbyChoice;
import io.tidewater.postgres.read.TableChanged;
import io.tidewater.postgres.read.VisibleTransactions;
import io.tidewater.postgres.schema.MirrorCatalog;
import io.tidewater.postgres.schema.MirroredTable;
import io.tidewater.scan.ReadException;
import io.tidewater.scan.snapshot.ExactReader;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.filter.Gap;
import io.tidewater.table.schema.TableSchema;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Compares all rows of each {@linkplain MirrorCatalog#unproven unproven} table with the source's, once, on a thread of its own. */
final class Recheck implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Recheck.class);

    /** A snapshot keeps PostgreSQL from vacuuming, so no further table is begun on one that is older. */
    private static final Duration SNAPSHOT_LIFE = Duration.ofSeconds(10);

    private static final Duration CAPTURE_PATIENCE = Duration.ofMinutes(1);
    private static final Duration PAUSE = Duration.ofSeconds(1);
    private static final Duration PAUSE_AFTER_FAILURE = Duration.ofSeconds(10);

    /** Whether reads of its tables fail until they have been compared. */
    enum Scope {
        CLOSED,
        OPEN;

        static Scope of(MirroredTable table) {
            return table.unverified().isEmpty() ? OPEN : CLOSED;
        }
    }

    /** @param files by leaf, those that were read */
    private record Verdict(MirroredTable table, boolean same, Map<Long, Long> files) {}

    private final Scope scope;
    private final Environment environment;
    private final ClusterConfig config;
    private final MirrorCatalog catalog;
    private final Copier.Requests requests;
    private final SourceAuditor.Mirror mirror;
    private final SourceConnections links;
    private final StandbyChoice standbys;
    private final RepeatedJob job;
    private final Misses misses = new Misses();
    private final ExecutorService thread = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().daemon().name("postgres-recheck").factory());

    private @Nullable CompletableFuture<List<Verdict>> round;
    private long roundRevision;
    private long statusRevision;
    private volatile List<String> status = List.of();
    private volatile long dueNanos;

    /** Of the background thread. A standby that cancels one long snapshot would cancel the next. */
    private boolean hasStandbyFailed;

    Recheck(
            Scope scope,
            ClusterConfig config,
            SourceDatabase database,
            StandbyChoice standbys,
            MirrorCatalog catalog,
            Copier.Requests requests,
            SourceAuditor.Mirror mirror) {
        this.scope = scope;
        this.standbys = standbys;
        this.environment = database.environment();
        this.dueNanos = environment.nanoTime();
        this.job = new RepeatedJob(environment, "compare whole tables with the source", Duration.ofMinutes(15));
        this.config = config;
        this.catalog = catalog;
        this.requests = requests;
        this.mirror = mirror;
        this.links = new SourceConnections(database);
    }

    /** On capture's thread, at the end of a transaction. */
    void step(Consumer<MirroredTable> onDifference) {
        if (round != null && round.isDone()) {
            round.join().forEach(verdict -> judge(verdict, onDifference));
            round = null;
            LOG.info(
                    "{} tables have yet to be compared in full",
                    catalog.unproven().size());
        } else if (round == null && environment.nanoTime() - dueNanos >= 0) {
            dueNanos = environment.nanoTime() + PAUSE.toNanos();
            List<MirroredTable> tables = new ArrayList<>(catalog.unproven());
            tables.removeIf(
                    table -> Scope.of(table) != scope || catalog.unfinished().containsKey(table.id()));
            misses.keepOnly(tables.stream().map(MirroredTable::id).collect(Collectors.toSet()));
            Collections.shuffle(tables); // So that one which always fails keeps no other waiting.
            if (!tables.isEmpty()) {
                roundRevision = catalog.revision();
                round = CompletableFuture.supplyAsync(() -> compare(tables), thread);
                var _ = round.thenRun(requests::tick);
            }
        }
        if (scope == Scope.OPEN || statusRevision == catalog.revision()) {
            return;
        }
        statusRevision = catalog.revision();
        status = catalog.unproven().stream()
                .filter(table -> !table.unverified().isEmpty())
                .map(table ->
                        "%s has a new file, as after VACUUM FULL, or may have been altered unannounced. Reads of it fail until it has been checked against the source."
                                .formatted(table.source()))
                .toList();
    }

    /** A sentence on each table that is not served meanwhile, or whose comparisons keep failing. Any thread may ask. */
    Stream<String> status() {
        return Streams.concat(status.stream(), misses.sentences().stream(), job.problem().stream());
    }

    /** It outlasts later DDL, or a large table that often gets a partition would be compared without end. */
    private void judge(Verdict verdict, Consumer<MirroredTable> onDifference) {
        MirroredTable compared = verdict.table();
        MirroredTable table = catalog.find(compared.source().oid()).orElse(null);
        if (table == null || table.id() != compared.id()) {
            return;
        }
        if (!verdict.same()) {
            onDifference.accept(table);
        } else if (!catalog.wasDoubtedAfter(table, roundRevision)
                && !catalog.files().wereReplaced(compared.source().leaves(), verdict.files())) {
            catalog.markProven(table);
        }
    }

    private List<Verdict> compare(List<MirroredTable> tables) {
        List<Verdict> verdicts = new ArrayList<>();
        Optional<Standby> standby = hasStandbyFailed ? Optional.empty() : standbys.await();
        try {
            ExactReader reader = mirror.open();
            try (SourceDigests source =
                    standby.flatMap(this::snapshotOn).orElseGet(() -> SourceDigests.take(config, links))) {
                long start = environment.nanoTime();
                requests.tick();
                Snapshot snapshot = reader.withUnverifiedAt(
                                new Position(mirror.positionOf(source.endOfLog())), CAPTURE_PATIENCE)
                        .orElseThrow(() -> new IllegalStateException("Capture is too far behind"));
                for (MirroredTable table : tables) {
                    compare(table, source, reader, snapshot).ifPresent(verdicts::add);
                    if (environment.nanoTime() - start > SNAPSHOT_LIFE.toNanos()) {
                        break;
                    }
                }
            }
            job.succeeded();
            hasStandbyFailed = false;
        } catch (RuntimeException e) {
            if (standby.isPresent()) {
                LOG.info("The next tables are compared with the primary. {}", e.getMessage());
                hasStandbyFailed = true;
                return verdicts;
            }
            job.failed(e);
            if (!thread.isShutdown()) {
                LOG.warn("Comparing tables in full failed, and is tried again", e);
            }
            dueNanos = environment.nanoTime() + PAUSE_AFTER_FAILURE.toNanos();
        }
        return verdicts;
    }

    private Optional<SourceDigests> snapshotOn(Standby standby) {
        try (SourceConnection primary = links.connect()) {
            long endOfLog = VisibleTransactions.of(primary).endOfLog();
            requests.tick();
            standby.awaitReplay(endOfLog);
        }
        return SourceDigests.take(config, links.database(), standby);
    }

    /** Empty if DDL has come in between, or a hold. */
    private Optional<Verdict> compare(
            MirroredTable table, SourceDigests source, ExactReader reader, Snapshot snapshot) {
        TableSchema schema = Gap.trusting(table.schema());
        if (!snapshot.tables().contains(schema)) {
            return Optional.empty();
        }
        try {
            boolean same = reader.digest(snapshot, schema).equals(source.digest(table));
            if (!same) {
                source.requireUnchanged(schema);
            }
            misses.compared(table);
            return Optional.of(new Verdict(table, same, source.files(table.source())));
        } catch (TableChanged _) {
            misses.missed(table, "It keeps being altered while it is read.");
            return Optional.empty();
        } catch (RuntimeException e) {
            if (e instanceof ReadException read && read.reason() == ReadException.Reason.INCOMPLETE) {
                return Optional.empty();
            }
            if (e instanceof DatabaseException refusal && refusal.isUnconvertibleText()) {
                // Whatever the mirror has in the place of such text is another text.
                return Optional.of(new Verdict(table, false, Map.of()));
            }
            misses.missed(table, "Capture's log says why.");
            throw e;
        }
    }

    @Override
    public void close() {
        thread.shutdownNow();
        links.cancelAndClose();
    }
}
