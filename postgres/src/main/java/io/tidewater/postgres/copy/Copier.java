package io.tidewater.postgres.copy;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.collect.Sets;
import com.google.common.util.concurrent.RateLimiter;
import io.tidewater.base.NodeContext;
import io.tidewater.base.Settings;
import io.tidewater.postgres.database.Database;
import io.tidewater.postgres.database.DatabaseException;
import io.tidewater.postgres.database.Link;
import io.tidewater.postgres.tables.Catalog;
import io.tidewater.postgres.tables.MirroredTable;
import io.tidewater.postgres.tables.Outlet;
import io.tidewater.postgres.tables.UnfitValueException;
import io.tidewater.table.row.Operation;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the catalog's pending tables, one after another, while the stream goes on. It runs on capture's thread.
 *
 * <p>Taking a snapshot and waiting for the stream to pass it take longer than reading a small table. So near the end of
 * one table, the next few take their snapshots and are read ahead. Only the first passes rows to the mirror, so only its
 * progress must survive a crash.
 */
public final class Copier implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Copier.class);
    /** How many tables are in hand at once. Each has a connection for its snapshot. */
    private static final int TABLES_IN_HAND = 4;

    /** A table is near its end with so many ranges left for each worker. */
    private static final int LAST_RANGES = 2;

    private static final Duration RETRY_PAUSE = Duration.ofMillis(200);
    private static final Duration CORRECTION_PAUSE = Duration.ofSeconds(5);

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

    private final Database database;
    private final int workers;
    private final RateLimiter rowsPerSecond;
    private final Path heldFolder;
    private final Catalog catalog;
    private final Outlet outlet;
    private final Requests requests;

    /** By table id. */
    private final NavigableMap<Integer, TableCopy> copies = new TreeMap<>();

    private final Deque<Link> idleLinks = new ArrayDeque<>();
    private @Nullable TableReader reader;
    private final LongAdder copiedRows = new LongAdder();
    private long notBeforeNanos = System.nanoTime();
    private volatile Optional<String> status = Optional.empty();

    public Copier(NodeContext context, Catalog catalog, Outlet outlet, Requests requests) {
        this.database = Database.of(context.config());
        this.workers = Math.toIntExact(context.get(Settings.SOURCE_COPY_WORKERS));
        this.rowsPerSecond =
                RateLimiter.create(context.get(Settings.SOURCE_COPY_RATE).doubleValue());
        this.heldFolder = context.self().dataDir();
        this.catalog = catalog;
        this.outlet = outlet;
        this.requests = requests;
    }

    /** Takes up a copy that the mirror holds in part. The stream must then bring the changes since its start again. */
    public void resume(CopyProgress progress) {
        MirroredTable table = catalog.pending().get(progress.tableId());
        if (table == null) {
            return;
        }
        if (table.schema().hasRowId() && progress.hasRows() && (progress.horizon() == 0 || outlet.indexesRows(table))) {
            catalog.copyAgain(table, "without a key, its copy cannot go on from another snapshot");
        } else {
            take(progress);
        }
    }

    /** Starts on the next tables. Only between transactions can it tell which changes to hold. */
    public void atCommit(long endOfCommit) {
        dropReplaced();
        for (int id : catalog.pending().keySet()) {
            if (copies.size() >= (isNearEnd() ? TABLES_IN_HAND : 1)) {
                break;
            }
            if (!copies.containsKey(id)) {
                take(CopyProgress.unstarted(id, endOfCommit));
            }
        }
    }

    private void take(CopyProgress progress) {
        copies.put(progress.tableId(), new TableCopy(progress, outlet, heldFolder));
    }

    private boolean isNearEnd() {
        CopyJob job = copies.isEmpty() ? null : copies.firstEntry().getValue().job;
        return job != null
                && job.plan.isDone()
                && job.plan.join().ranges().size() - job.bundles.finishedRanges() <= LAST_RANGES * workers;
    }

    public Optional<CopyProgress> progress() {
        return Optional.ofNullable(copies.firstEntry())
                .map(first -> first.getValue().progress());
    }

    /** Whether the table's changes in a commit that starts at the given place must be {@linkplain #hold held}. */
    public boolean holds(MirroredTable table, long startOfCommit) {
        TableCopy copy = copies.get(table.id());
        return copy != null && startOfCommit >= copy.progress().since();
    }

    /** Without an operation it is a truncation. */
    public void hold(MirroredTable table, int transaction, @Nullable Operation operation, byte[] row, int length) {
        requireNonNull(copies.get(table.id())).hold(transaction, operation, row, length);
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
        dropReplaced();
        if (copies.isEmpty() || System.nanoTime() - notBeforeNanos < 0) {
            return Outcome.IDLE;
        }
        startJobs();
        TableCopy copy = copies.firstEntry().getValue();
        MirroredTable table = tableOf(copy);
        CopyJob job = requireNonNull(copy.job);
        report(table, copy, job);
        if (job.done.isCompletedExceptionally()) {
            recover(table, copy, job.done.exceptionNow());
            return Outcome.IDLE;
        }
        // A delete needs an index of all rows. It is better to learn that now than at the end.
        if (copy.losesRows() && outlet.startIndexing(table) && copy.progress().hasRows()) {
            catalog.copyAgain(table, "rows are deleted from it, and without a key they must be indexed");
            return Outcome.WORKED;
        }
        if (!job.plan.isDone()) {
            return Outcome.IDLE;
        }
        CopyJob.Plan plan = job.plan.join();
        boolean allRead = job.hasRead();
        long before = copy.progress().rows();
        boolean passed = copy.passRows(table, plan, job.bundles);
        copiedRows.add(copy.progress().rows() - before);
        if (passed) {
            return Outcome.WORKED;
        }
        if (!allRead || streamedThrough < plan.snapshot().endOfLog()) {
            return Outcome.IDLE;
        }
        return finish(table, copy, plan.snapshot());
    }

    /** Gives each table a job, and the reader to the first that has not been read. */
    private void startJobs() {
        CopyJob first = copies.firstEntry().getValue().job;
        // They would hold their locks for long, perhaps against the very transaction that the first is waiting for.
        if (first != null && (first.plan.isDone() ? !isNearEnd() : first.isOlderThan(RETRY_PAUSE))) {
            dropAllAfter(copies.firstKey());
        }
        boolean readerIsFree = true;
        for (TableCopy copy : copies.values()) {
            if (copy.job == null) {
                Link link = idleLinks.isEmpty() ? database.connect() : idleLinks.pop();
                copy.job = new CopyJob(link, tableOf(copy), copy.progress(), workers, rowsPerSecond);
                var _ = copy.job.plan.thenRun(requests::tick); // The copy ends at a commit after its snapshot.
                copy.job.start();
            }
            if (readerIsFree && !copy.job.hasRead()) {
                reader = reader != null ? reader : new TableReader(database, workers);
                copy.job.readWith(reader);
                readerIsFree = false;
            }
        }
    }

    private Outcome finish(MirroredTable table, TableCopy copy, CopySnapshot snapshot) {
        if (!copy.passChanges(table, snapshot)) {
            catalog.copyAgain(table, "a deleted row was not in its copy");
            return Outcome.WORKED;
        }
        if (copy.holdsChanges()) {
            return Outcome.STREAM_MUST_WAIT;
        }
        LOG.info("Copied {} rows of {}", copy.progress().rows(), table.source());
        catalog.markCopied(table);
        drop(table.id());
        return Outcome.WORKED;
    }

    private void recover(MirroredTable table, TableCopy copy, Throwable failure) {
        switch (failure) {
            case UnfitValueException unfit -> catalog.holdAsText(table, unfit);
            case CopyJob.Outdated _ -> {
                requests.announce(table.source().oid());
                if (copy.progress().hasRows()) {
                    catalog.copyAgain(table, "it has changed since its copy began");
                }
                notBeforeNanos = System.nanoTime() + RETRY_PAUSE.toNanos();
            }
            case DatabaseException e
            when e.isUnconvertibleText() -> {
                String trouble =
                        "%s holds text that cannot be converted to UTF-8, and is copied once that is corrected or its column excluded."
                                .formatted(table.source());
                catalog.copyAgain(table, String.valueOf(e.getMessage())); // The other tables go first.
                status = Optional.of(trouble);
                notBeforeNanos = System.nanoTime() + CORRECTION_PAUSE.toNanos();
            }
            default -> {
                Throwables.throwIfUnchecked(failure);
                throw new IllegalStateException(failure);
            }
        }
        dropAllAfter(0);
    }

    private void report(MirroredTable table, TableCopy copy, CopyJob job) {
        String state = job.plan.isDone()
                ? "%d%%, %,d rows"
                        .formatted(
                                100L
                                        * job.bundles.finishedRanges()
                                        / Math.max(1, job.plan.join().ranges().size()),
                                copy.progress().rows())
                : "waiting for transactions that use it to end";
        status = Optional.of("Copying %s: %s; %d more tables follow. A table can be read once it is copied."
                .formatted(table.source(), state, catalog.pending().size() - 1));
    }

    private MirroredTable tableOf(TableCopy copy) {
        return requireNonNull(catalog.pending().get(copy.progress().tableId()));
    }

    private void dropReplaced() {
        if (!copies.isEmpty() && !catalog.pending().keySet().containsAll(copies.keySet())) {
            List.copyOf(Sets.difference(copies.keySet(), catalog.pending().keySet()))
                    .forEach(this::drop);
        }
    }

    private void dropAllAfter(int id) {
        while (!copies.isEmpty() && copies.lastKey() > id) {
            drop(copies.lastKey());
        }
    }

    private void drop(int id) {
        try (TableCopy copy = requireNonNull(copies.remove(id))) {
            if (copy.job != null) {
                if (copy.job.holdsReader()) {
                    closeReader();
                }
                copy.job.end().ifPresent(idleLinks::push);
            }
        }
        if (catalog.pending().isEmpty()) {
            disconnect();
        }
        requests.tick();
    }

    private void closeReader() {
        if (reader != null) {
            reader.close();
            reader = null;
        }
    }

    private void disconnect() {
        closeReader();
        idleLinks.forEach(Link::close);
        idleLinks.clear();
        status = Optional.empty();
    }

    @Override
    public void close() {
        dropAllAfter(0);
        disconnect();
    }
}
