package io.tidewater.postgres.audit;

import io.tidewater.base.ClusterConfig;
import io.tidewater.base.Environment;
import io.tidewater.base.Position;
import io.tidewater.postgres.connection.SourceConnections;
import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.postgres.copy.Copier;
import io.tidewater.postgres.copy.SourceDigests;
import io.tidewater.postgres.read.TableChanged;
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
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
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

    /** @param files by leaf, those that were read */
    private record Verdict(MirroredTable table, boolean same, Map<Long, Long> files) {}

    private final Environment environment;
    private final ClusterConfig config;
    private final MirrorCatalog catalog;
    private final Copier.Requests requests;
    private final SourceAuditor.Mirror mirror;
    private final SourceConnections links;
    private final ExecutorService thread = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().daemon().name("postgres-recheck").factory());

    private @Nullable CompletableFuture<List<Verdict>> round;
    private long statusRevision;
    private volatile List<String> status = List.of();
    private volatile long dueNanos;

    Recheck(
            ClusterConfig config,
            SourceDatabase database,
            MirrorCatalog catalog,
            Copier.Requests requests,
            SourceAuditor.Mirror mirror) {
        this.environment = database.environment();
        this.dueNanos = environment.nanoTime();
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
            tables.removeIf(table -> catalog.unfinished().containsKey(table.id()));
            Collections.shuffle(tables); // So that one which always fails keeps no other waiting.
            tables.sort(Comparator.comparing(table -> table.unverified().isEmpty()));
            if (!tables.isEmpty()) {
                round = CompletableFuture.supplyAsync(() -> compare(tables), thread);
                var _ = round.thenRun(requests::tick);
            }
        }
        if (statusRevision == catalog.revision()) {
            return;
        }
        statusRevision = catalog.revision();
        status = catalog.unproven().stream()
                .filter(table -> !table.unverified().isEmpty())
                .map(table ->
                        "%s has a new file, as after VACUUM FULL. Reads of it fail until it has been compared with the source."
                                .formatted(table.source()))
                .toList();
    }

    /** A sentence on each table that is not served meanwhile. Any thread may ask. */
    List<String> status() {
        return status;
    }

    @SuppressWarnings("ReferenceEquality") // A table that was changed and changed back is equal, but another object.
    private void judge(Verdict verdict, Consumer<MirroredTable> onDifference) {
        MirroredTable table = verdict.table();
        if (table != catalog.find(table.source().oid()).orElse(null)) {
            return;
        }
        if (!verdict.same()) {
            onDifference.accept(table);
        } else if (!catalog.files().wereReplaced(table.source().leaves(), verdict.files())) {
            catalog.markProven(table);
        }
    }

    private List<Verdict> compare(List<MirroredTable> tables) {
        List<Verdict> verdicts = new ArrayList<>();
        try {
            ExactReader reader = mirror.open();
            try (SourceDigests source = SourceDigests.take(config, links)) {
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
        } catch (RuntimeException e) {
            if (!thread.isShutdown()) {
                LOG.warn("Comparing tables in full failed, and is tried again", e);
            }
            dueNanos = environment.nanoTime() + PAUSE_AFTER_FAILURE.toNanos();
        }
        return verdicts;
    }

    /** Empty if DDL has come in between, or a hold. */
    private static Optional<Verdict> compare(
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
            return Optional.of(new Verdict(table, same, source.files(table.source())));
        } catch (TableChanged _) {
            return Optional.empty();
        } catch (ReadException e) {
            if (e.reason() != ReadException.Reason.INCOMPLETE) {
                throw e;
            }
            return Optional.empty();
        }
    }

    @Override
    public void close() {
        thread.shutdownNow();
        links.cancelAndClose();
    }
}
