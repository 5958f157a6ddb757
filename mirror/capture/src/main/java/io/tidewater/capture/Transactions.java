package io.tidewater.capture;

import io.tidewater.base.Position;
import io.tidewater.base.UserError;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.metalog.Commit;
import io.tidewater.table.metalog.SchemaChange;
import io.tidewater.table.metalog.TableSteps;
import io.tidewater.table.row.Operation;
import io.tidewater.table.schema.AttributeChange;
import io.tidewater.table.schema.Predecessor;
import io.tidewater.table.schema.SourceCursor;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.source.Renaming;
import io.tidewater.table.source.SourceScope;
import io.tidewater.table.source.TableRenaming;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one source's open transactions, and passes each on whole at its commit. A transaction waits in memory until it ends, unless it
 * grows large: then it is uploaded in chunks while smaller commits pass it.
 */
final class Transactions implements ChangeSink {
    /** All open transactions together hold at most this many batches' worth in memory. */
    private static final int OPEN_BATCHES = 2;

    /** Where whole commits go. */
    interface Outlet {
        /** Returns whether it has finished with the commit's memory. */
        boolean take(WholeCommit commit);

        /** Returns once every commit so far is in the metalog. */
        void drain();
    }

    private final SourceScope source;
    private final TableRenaming tableNames;
    private final Renaming attributeNames;
    private final CommitClock clock;
    private final long batchBytes;
    private final Uploader uploader;
    private final Publisher publisher;
    private final Outlet outlet;
    private final Map<Long, OpenTransaction> open = new LinkedHashMap<>();
    private long openWeight;
    private long latestId;
    private @Nullable OpenTransaction latest;
    private @Nullable ByteOutput spare;
    private Position position;
    private OptionalLong restartMicros = OptionalLong.empty();

    /** @param position the source's own, after which it resumes */
    Transactions(
            SourceScope source,
            Position position,
            CommitClock clock,
            long batchBytes,
            Uploader uploader,
            Publisher publisher,
            Outlet outlet) {
        this.source = source;
        this.tableNames = new TableRenaming(source);
        this.attributeNames = new Renaming(source);
        this.position = position;
        this.clock = clock;
        this.batchBytes = batchBytes;
        this.uploader = uploader;
        this.publisher = publisher;
        this.outlet = outlet;
    }

    @Override
    public void row(long transaction, TableSchema table, Operation operation, byte[] row, int offset, int length) {
        row(transaction, table, table.id(), operation, row, offset, length);
    }

    /** See {@link OpenTransaction#row}. */
    void row(long transaction, TableSchema table, int origin, Operation operation, byte[] row, int offset, int length) {
        OpenTransaction changes = changesOf(transaction);
        long before = changes.weight();
        changes.row(table, origin, operation, row, offset, length);
        grew(changes, before);
    }

    @Override
    public void truncate(long transaction, TableSchema table) {
        OpenTransaction changes = changesOf(transaction);
        long before = changes.weight();
        changes.truncate(table.id());
        grew(changes, before);
    }

    @Override
    public void defineTable(long transaction, TableSchema table) {
        if (!source.isFirst() && !source.hasId(table.id())) {
            throw new UserError("It has used up the ids for its tables. Remove the source, and add it again.");
        }
        TableSchema renamed = source.isFirst() ? table : tableNames.inMirror(table);
        changesOf(transaction).changeSchema(at -> new SchemaChange.Define(at, renamed));
    }

    @Override
    public void dropTable(long transaction, int tableId) {
        changesOf(transaction).changeSchema(at -> new SchemaChange.Drop(at, tableId));
    }

    @Override
    public void succeedTable(long transaction, int tableId, int predecessorId, Predecessor predecessor) {
        changesOf(transaction).changeSchema(at -> new SchemaChange.Succession(at, tableId, predecessorId, predecessor));
    }

    @Override
    public void setCopying(long transaction, int tableId, boolean copying) {
        changesOf(transaction).changeSchema(at -> new SchemaChange.Copying(at, tableId, copying));
    }

    @Override
    public void describeDatabase(long transaction, AttributeChange change) {
        AttributeChange renamed = inMirror(change);
        changesOf(transaction).changeSchema(at -> new SchemaChange.OfDatabase(at, renamed));
    }

    /** Each change must pass here once, in order. */
    AttributeChange inMirror(AttributeChange change) {
        return source.isFirst() ? change : attributeNames.inMirror(change);
    }

    @Override
    public void noteReplicatedCommit(long sourceNowMicros) {
        clock.noteReplicatedCommit(sourceNowMicros);
    }

    @Override
    public void noteRestart(long startMicros) {
        clock.noteRestart(startMicros);
        restartMicros = OptionalLong.of(startMicros);
    }

    @Override
    public void commit(long transaction, Position newPosition, long commitTimeMicros, Supplier<SourceCursor> cursor) {
        if (newPosition.isAtOrBefore(position)) {
            throw new IllegalStateException(
                    "The source sent position %d after %d.".formatted(newPosition.value(), position.value()));
        }
        position = newPosition;
        List<AttributeChange> notes = new ArrayList<>();
        var commit = new Commit(newPosition, clock.date(newPosition, commitTimeMicros, notes::add));
        OpenTransaction changes = close(transaction);
        if (changes.hasChunks()) {
            changes.spill(uploader);
        }
        if (outlet.take(
                new WholeCommit(changes, commit, notes, restartMicros, clock.freshAsOfMicros(), cursor.get()))) {
            spare = changes.recycle();
        }
        restartMicros = OptionalLong.empty();
    }

    /** Ends a transaction of capture's own, which the source does not have. Returns once it is in the metalog. */
    void commitBeside(long transaction, SourceCursor last) {
        OpenTransaction changes = close(transaction);
        if (changes.hasChunks()) {
            changes.spill(uploader);
        }
        var _ = outlet.take(new WholeCommit(
                changes, new Commit(position, 0), List.of(), OptionalLong.empty(), clock.freshAsOfMicros(), last));
        outlet.drain();
    }

    /** Stores all of a transaction so far, and takes it away. */
    CompletableFuture<List<TableSteps>> takeSteps(long transaction) {
        OpenTransaction changes = changesOf(transaction);
        spill(changes);
        return changes.takeChunks();
    }

    @Override
    public void drain() {
        outlet.drain();
        uploader.awaitAll();
    }

    /** For a source that is about to resume. */
    void abortAll() {
        List.copyOf(open.keySet()).forEach(this::abort);
    }

    @Override
    public void abort(long transaction) {
        close(transaction).rollBack(0, publisher::voidObjects);
    }

    @Override
    public long savepoint(long transaction) {
        OpenTransaction changes = changesOf(transaction);
        if (changes.weight() > 0) {
            spill(changes);
        }
        return changes.nextSequence();
    }

    @Override
    public void rollBack(long transaction, long savepoint) {
        OpenTransaction changes = changesOf(transaction);
        openWeight -= changes.weight();
        changes.rollBack(savepoint, publisher::voidObjects);
    }

    @Override
    public void merge(long from, long into) {
        OpenTransaction first = close(from);
        first.append(close(into), uploader);
        open.put(into, first);
        openWeight += first.weight();
    }

    private void grew(OpenTransaction changes, long weightBefore) {
        openWeight += changes.weight() - weightBefore;
        if (changes.weight() >= batchBytes) {
            spill(changes);
        } else if (openWeight >= OPEN_BATCHES * batchBytes) {
            spill(Collections.max(open.values(), Comparator.comparingLong(OpenTransaction::weight)));
        }
    }

    private void spill(OpenTransaction changes) {
        openWeight -= changes.weight();
        changes.spill(uploader);
    }

    OpenTransaction changesOf(long transaction) {
        if (latest == null || latestId != transaction) {
            latest = open.computeIfAbsent(transaction, _ -> begin());
            latestId = transaction;
        }
        return latest;
    }

    private OpenTransaction begin() {
        ByteOutput records = spare == null ? new ByteOutput() : spare;
        spare = null;
        return new OpenTransaction(records);
    }

    private OpenTransaction close(long transaction) {
        OpenTransaction changes = changesOf(transaction);
        open.remove(transaction);
        latest = null;
        openWeight -= changes.weight();
        return changes;
    }
}
