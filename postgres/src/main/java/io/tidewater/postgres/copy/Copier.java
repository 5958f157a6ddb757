package io.tidewater.postgres.copy;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.RateLimiter;
import io.tidewater.base.NodeContext;
import io.tidewater.base.Settings;
import io.tidewater.postgres.database.Database;
import io.tidewater.postgres.database.Link;
import io.tidewater.postgres.tables.Catalog;
import io.tidewater.postgres.tables.MirroredTable;
import io.tidewater.postgres.tables.Outlet;
import io.tidewater.postgres.tables.UnfitValueException;
import io.tidewater.table.row.Operation;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies the catalog's pending tables, one after another, while the stream goes on. It runs on capture's thread. */
public final class Copier implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Copier.class);
    private static final Duration RETRY_PAUSE = Duration.ofMillis(200);

    /** What the copier needs written to the log. */
    public interface Requests {
        void tick();

        void announce(long tableOid);
    }

    public enum Outcome {
        IDLE,
        WORKED,
        /** The held changes are being passed on, and the stream must not overtake them. */
        STREAM_MUST_WAIT
    }

    private record Connections(Link leader, TableReader reader) {}

    private final Database database;
    private final int workers;
    private final RateLimiter rowsPerSecond;
    private final Path heldFile;
    private final Catalog catalog;
    private final Outlet outlet;
    private final Requests requests;
    private @Nullable Connections connections;
    private @Nullable TableCopy copy;
    private @Nullable CopyJob job;
    private final LongAdder copiedRows = new LongAdder();
    private long notBeforeNanos = System.nanoTime();
    private volatile Optional<String> status = Optional.empty();

    public Copier(NodeContext context, Catalog catalog, Outlet outlet, Requests requests) {
        this.database = Database.of(context.config());
        this.workers = Math.toIntExact(context.get(Settings.SOURCE_COPY_WORKERS));
        this.rowsPerSecond =
                RateLimiter.create(context.get(Settings.SOURCE_COPY_RATE).doubleValue());
        this.heldFile = context.self().dataDir().resolve("held-changes");
        this.catalog = catalog;
        this.outlet = outlet;
        this.requests = requests;
    }

    /** Takes up a copy that the mirror holds in part. The stream must then bring the changes since its start again. */
    public void resume(CopyProgress progress) {
        MirroredTable table = catalog.pending().get(progress.tableId());
        if (table != null && table.schema().hasRowId() && progress.hasRows()) {
            catalog.copyAgain(table, "without a key, its copy cannot go on from another snapshot");
        } else if (table != null) {
            copy = new TableCopy(progress, outlet, heldFile);
        }
    }

    /** Starts on the next table. Only between transactions can it tell which changes to hold. */
    public void atCommit(long endOfCommit) {
        dropIfReplaced();
        if (copy == null && !catalog.pending().isEmpty()) {
            copy = new TableCopy(
                    new CopyProgress(catalog.pending().firstKey(), endOfCommit, 0, 0, 0), outlet, heldFile);
        }
    }

    public Optional<CopyProgress> progress() {
        return Optional.ofNullable(copy).map(TableCopy::progress);
    }

    /** Whether the table's changes in a commit that starts at the given place must be {@linkplain #hold held}. */
    public boolean holds(MirroredTable table, long startOfCommit) {
        return copy != null
                && copy.progress().tableId() == table.id()
                && startOfCommit >= copy.progress().since();
    }

    /** Without an operation it is a truncation. */
    public void hold(int transaction, @Nullable Operation operation, byte[] row, int length) {
        requireNonNull(copy).hold(transaction, operation, row, length);
    }

    /** A sentence on the copy under way. Any thread may ask. */
    public Optional<String> status() {
        return status;
    }

    /** Any thread may ask. */
    public long copiedRows() {
        return copiedRows.sum();
    }

    /** @param streamedThrough the end of the last commit that the stream has brought */
    public Outcome step(long streamedThrough) {
        dropIfReplaced();
        TableCopy current = copy;
        if (current == null || System.nanoTime() - notBeforeNanos < 0) {
            return Outcome.IDLE;
        }
        MirroredTable table =
                requireNonNull(catalog.pending().get(current.progress().tableId()));
        CopyJob running = job != null ? job : start(table, current.progress());
        report(table, current, running);
        if (running.done.isCompletedExceptionally()) {
            recover(table, current, running.done.exceptionNow());
            return Outcome.IDLE;
        }
        boolean allRead = running.done.isDone();
        long before = current.rows();
        if (current.passRows(table, running)) {
            copiedRows.add(current.rows() - before);
            return Outcome.WORKED;
        }
        if (!allRead || streamedThrough < running.plan.join().snapshot().endOfLog()) {
            return Outcome.IDLE;
        }
        return finish(table, current, running.plan.join().snapshot());
    }

    private CopyJob start(MirroredTable table, CopyProgress progress) {
        if (connections == null) {
            connections = new Connections(database.connect(), new TableReader(database, workers));
        }
        var started = new CopyJob(connections.leader(), connections.reader(), table, progress, rowsPerSecond);
        var _ = started.plan.thenRun(requests::tick); // The copy ends at a commit after its snapshot.
        started.start();
        job = started;
        return started;
    }

    private Outcome finish(MirroredTable table, TableCopy current, CopySnapshot snapshot) {
        if (!current.passChanges(table, snapshot)) {
            catalog.copyAgain(table, "a deleted row was not in its copy");
            return Outcome.WORKED;
        }
        if (current.holdsChanges()) {
            return Outcome.STREAM_MUST_WAIT;
        }
        LOG.info("Copied {} rows of {}", current.rows(), table.source());
        catalog.markCopied(table);
        job = null;
        end();
        return Outcome.WORKED;
    }

    private void recover(MirroredTable table, TableCopy current, Throwable failure) {
        switch (failure) {
            case UnfitValueException unfit -> catalog.holdAsText(table, unfit);
            case CopyJob.Outdated _ -> {
                requests.announce(table.source().oid());
                if (current.progress().hasRows()) {
                    catalog.copyAgain(table, "it has changed since its copy began");
                }
                notBeforeNanos = System.nanoTime() + RETRY_PAUSE.toNanos();
            }
            default -> {
                Throwables.throwIfUnchecked(failure);
                throw new IllegalStateException(failure);
            }
        }
        end();
    }

    private void report(MirroredTable table, TableCopy current, CopyJob running) {
        String state = running.plan.isDone()
                ? "%d%%, %,d rows"
                        .formatted(
                                100L
                                        * current.finishedRanges()
                                        / Math.max(
                                                1, running.plan.join().ranges().size()),
                                current.rows())
                : "waiting for transactions that use it to end";
        status = Optional.of("Copying %s: %s; %d more tables follow. A table can be read once it is copied."
                .formatted(table.source(), state, catalog.pending().size() - 1));
    }

    private void dropIfReplaced() {
        if (copy != null && !catalog.pending().containsKey(copy.progress().tableId())) {
            end();
        }
    }

    /** Ends the current copy. The connections serve the next one only if its job has finished well. */
    private void end() {
        if (job != null || catalog.pending().isEmpty()) {
            disconnect();
            status = Optional.empty();
        }
        if (copy != null) {
            copy.close();
            copy = null;
        }
        requests.tick();
    }

    private void disconnect() {
        if (job != null) {
            job.interrupt();
            job = null;
        }
        if (connections != null) {
            connections.leader().close();
            connections.reader().close();
            connections = null;
        }
    }

    @Override
    public void close() {
        disconnect();
        end();
    }
}
