package io.tidewater.capture;

import io.tidewater.base.Position;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.metalog.Commit;
import io.tidewater.table.metalog.SchemaChange;
import io.tidewater.table.row.Operation;
import io.tidewater.table.schema.AttributeChange;
import io.tidewater.table.schema.Predecessor;
import io.tidewater.table.schema.SourceCursor;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gathers a source's changes into batches of whole commits. A transaction waits in memory until it ends, unless it
 * grows large: then it is uploaded in chunks while smaller commits pass it, and its commit is a batch of its own.
 */
final class Batcher implements ChangeSink {
    /** All open transactions together hold at most this many batches' worth in memory. */
    private static final int OPEN_BATCHES = 2;

    /** Tables' definitions wait in memory until their batch is published, so they end a batch far sooner than rows do. */
    private static final long DEFINITION_BYTES = 2 << 20;

    private static final int COLUMN_BYTES = 200;

    private final CommitClock clock;
    private final long batchBytes;
    private final Uploader uploader;
    private final Publisher publisher;
    private final Map<Long, OpenTransaction> open = new LinkedHashMap<>();
    private long openWeight;
    private long latestId;
    private @Nullable OpenTransaction latest;
    private @Nullable ByteOutput spare;

    private ChangeBuffer buffer;
    private final List<SchemaChange> schemaChanges = new ArrayList<>();
    private long definitionBytes;
    private @Nullable Ending ending;
    private Position position = Position.ZERO;

    /** The newest commit of the batch that is being gathered. */
    private record Ending(Commit commit, long freshAsOfMicros, SourceCursor cursor) {}

    Batcher(Position position, CommitClock clock, long batchBytes, Uploader uploader, Publisher publisher) {
        this.position = position;
        this.clock = clock;
        this.batchBytes = batchBytes;
        this.uploader = uploader;
        this.publisher = publisher;
        this.buffer = uploader.newBuffer();
    }

    @Override
    public void row(long transaction, TableSchema table, Operation operation, byte[] row, int offset, int length) {
        OpenTransaction changes = changesOf(transaction);
        long before = changes.weight();
        changes.row(table, operation, row, offset, length);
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
        changesOf(transaction).changeSchema(at -> new SchemaChange.Define(at, table));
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
        changesOf(transaction).changeSchema(at -> new SchemaChange.OfDatabase(at, change));
    }

    @Override
    public void noteReplicatedCommit() {
        clock.noteReplicatedCommit();
    }

    @Override
    public void noteRestart(long startMicros) {
        clock.noteRestart(startMicros);
    }

    @Override
    public void commit(long transaction, Position newPosition, long commitTimeMicros, Supplier<SourceCursor> cursor) {
        if (newPosition.isAtOrBefore(position)) {
            throw new IllegalStateException(
                    "The source sent position %d after %d.".formatted(newPosition.value(), position.value()));
        }
        position = newPosition;
        Commit commit = new Commit(
                newPosition, clock.date(newPosition, commitTimeMicros, note -> describeDatabase(transaction, note)));
        OpenTransaction changes = close(transaction);
        if (changes.hasChunks()) {
            cut();
            changes.spill(uploader);
            publisher.submit(new Batch(
                    commit,
                    clock.freshAsOfMicros(),
                    cursor.get(),
                    changes.schemaChanges(newPosition),
                    changes.committedChunks(commit)));
            return;
        }
        changes.copyTo(buffer, commit);
        for (SchemaChange change : changes.schemaChanges(newPosition)) {
            schemaChanges.add(change);
            definitionBytes += change instanceof SchemaChange.Define define ? bytesOf(define.table()) : COLUMN_BYTES;
        }
        spare = changes.recycle();
        ending = new Ending(commit, clock.freshAsOfMicros(), cursor.get());
        if (buffer.weight() >= batchBytes || definitionBytes >= DEFINITION_BYTES) {
            cut();
        }
    }

    private static long bytesOf(TableSchema table) {
        return table.columns().stream()
                .mapToLong(column -> column.initialDefault().orElse(null) instanceof Value.OfBytes(byte[] text)
                        ? COLUMN_BYTES + text.length
                        : COLUMN_BYTES)
                .sum();
    }

    @Override
    public void drain() {
        cut();
        uploader.awaitAll();
        publisher.awaitIdle();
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

    boolean hasCommits() {
        return ending != null;
    }

    /** Sends the commits gathered so far, if there are any, on their way. */
    void cut() {
        if (ending != null) {
            publisher.submit(new Batch(
                    ending.commit(),
                    ending.freshAsOfMicros(),
                    ending.cursor(),
                    List.copyOf(schemaChanges),
                    uploader.upload(buffer)));
            buffer = uploader.newBuffer();
            schemaChanges.clear();
            definitionBytes = 0;
            ending = null;
        }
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

    private OpenTransaction changesOf(long transaction) {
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
