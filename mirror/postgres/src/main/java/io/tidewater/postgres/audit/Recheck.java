package io.tidewater.postgres.audit;

import io.tidewater.base.ClusterConfig;
import io.tidewater.base.Environment;
import io.tidewater.base.Position;
import io.tidewater.postgres.connection.SourceConnections;
import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.postgres.copy.Copier;
import io.tidewater.postgres.copy.SourceDigests;
import io.tidewater.postgres.schema.MirrorCatalog;
import io.tidewater.postgres.schema.MirroredTable;
import io.tidewater.scan.snapshot.ExactReader;
import io.tidewater.scan.snapshot.Snapshot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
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
    private static final Duration PAUSE_AFTER_FAILURE = Duration.ofMinutes(1);

    private record Verdict(MirroredTable table, boolean same) {}

    private final Environment environment;
    private final ClusterConfig config;
    private final MirrorCatalog catalog;
    private final Copier.Requests requests;
    private final SourceAuditor.Mirror mirror;
    private final SourceConnections links;
    private final ExecutorService thread = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().daemon().name("postgres-recheck").factory());

    private @Nullable CompletableFuture<List<Verdict>> round;
    private long doubtsBeforeRound;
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
            if (!tables.isEmpty()) {
                doubtsBeforeRound = catalog.doubts();
                round = CompletableFuture.supplyAsync(() -> compare(tables), thread);
            }
        }
    }

    @SuppressWarnings("ReferenceEquality") // A table that was changed and changed back is equal, but another object.
    private void judge(Verdict verdict, Consumer<MirroredTable> onDifference) {
        MirroredTable table = verdict.table();
        if (table != catalog.find(table.source().oid()).orElse(null)) {
            return;
        }
        if (!verdict.same()) {
            onDifference.accept(table);
        } else if (catalog.doubts() == doubtsBeforeRound) {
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
                Snapshot snapshot = reader.at(new Position(mirror.positionOf(source.endOfLog())), CAPTURE_PATIENCE)
                        .orElseThrow(() -> new IllegalStateException("Capture is too far behind"));
                for (MirroredTable table : tables) {
                    if (snapshot.tables().contains(table.schema())) {
                        boolean same = reader.digest(snapshot, table.schema()).equals(source.digest(table));
                        if (!same) {
                            source.requireUnchanged(table.schema());
                        }
                        verdicts.add(new Verdict(table, same));
                    }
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

    @Override
    public void close() {
        thread.shutdownNow();
        links.cancelAndClose();
    }
}
