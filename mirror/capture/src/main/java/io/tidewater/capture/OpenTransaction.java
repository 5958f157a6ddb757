package io.tidewater.capture;

import io.tidewater.base.Position;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.metalog.Commit;
import io.tidewater.table.metalog.SchemaChange;
import io.tidewater.table.metalog.Segment;
import io.tidewater.table.metalog.Step;
import io.tidewater.table.metalog.TableSteps;
import io.tidewater.table.metalog.Truncation;
import io.tidewater.table.row.Operation;
import io.tidewater.table.schema.TableSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What a transaction has done so far: chunks that went to the store, and the changes since, still in memory. */
final class OpenTransaction {
    /** Stands in a chunk's truncations until {@link #committedChunks} replaces it. */
    private static final Commit NOT_YET_KNOWN = new Commit(Position.ZERO, 0);
    /** What an event weighs apart from its rows, so that a flood of small ones is bounded too. */
    private static final int EVENT_WEIGHT = 64;

    private static final int RECYCLED_BYTES = 32 << 10;

    /** @param end the sequence that follows its changes */
    private record Chunk(long end, CompletableFuture<List<TableSteps>> stored) {}

    private sealed interface Event {}

    /** Consecutive records of one table. */
    private static final class Rows implements Event {
        final TableSchema table;
        final int start;
        int end;
        int count;

        Rows(TableSchema table, int start) {
            this.table = table;
            this.start = start;
        }
    }

    private record Truncate(int tableId, long sequence) implements Event {}

    private final List<Event> events = new ArrayList<>();
    private final List<Function<Position, SchemaChange>> schemaChanges = new ArrayList<>();
    private final List<Chunk> chunks = new ArrayList<>();
    private ByteOutput records;
    private long nextSequence;
    private long weight;

    /** Takes an empty buffer for its records. */
    OpenTransaction(ByteOutput records) {
        this.records = records;
    }

    /** Ends it, and gives its emptied buffer to a later transaction, unless that has grown large. */
    @Nullable
    ByteOutput recycle() {
        records.resize(0);
        return records.array().length <= RECYCLED_BYTES ? records : null;
    }

    void row(TableSchema table, Operation operation, byte[] row, int offset, int length) {
        Rows rows;
        if (!events.isEmpty()
                && events.getLast() instanceof Rows last
                && last.table.id() == table.id()
                && last.table.version() == table.version()) {
            rows = last;
        } else {
            rows = new Rows(table, records.size());
            add(rows);
        }
        RowRecords.write(records, operation, nextSequence++, row, offset, length);
        rows.end = records.size();
        rows.count++;
        weight += RowRecords.weight(table, length);
    }

    void truncate(int tableId) {
        add(new Truncate(tableId, nextSequence++));
    }

    private void add(Event event) {
        events.add(event);
        weight += EVENT_WEIGHT;
    }

    /** Takes the change as a function of the position, which only the commit will tell. */
    void changeSchema(Function<Position, SchemaChange> change) {
        schemaChanges.add(change);
    }

    List<SchemaChange> schemaChanges(Position position) {
        return schemaChanges.isEmpty()
                ? List.of()
                : schemaChanges.stream().map(change -> change.apply(position)).toList();
    }

    /** Of the changes in memory. */
    long weight() {
        return weight;
    }

    /** Copies the changes in memory into a batch, or without a commit into a chunk. */
    void copyTo(ChangeBuffer buffer, @Nullable Commit commit) {
        for (Event event : events) {
            switch (event) {
                case Rows rows ->
                    buffer.runFor(rows.table)
                            .add(records.array(), rows.start, rows.end - rows.start, rows.count, commit);
                case Truncate(int tableId, long sequence) ->
                    buffer.truncate(tableId, new Truncation(commit == null ? NOT_YET_KNOWN : commit, sequence));
            }
        }
        buffer.addWeight(weight);
    }

    /** Sends the changes in memory to the store as the next chunk. */
    void spill(Uploader uploader) {
        ChangeBuffer chunk = uploader.newBuffer();
        copyTo(chunk, null);
        chunks.add(new Chunk(nextSequence, uploader.upload(chunk)));
        clearMemory();
    }

    private void clearMemory() {
        events.clear();
        records = new ByteOutput();
        weight = 0;
    }

    long nextSequence() {
        return nextSequence;
    }

    /** Undoes the changes from a sequence on, which is zero or the end of a chunk. */
    void rollBack(long sequence, Consumer<List<String>> voidObjects) {
        List<Chunk> undone =
                chunks.stream().filter(chunk -> chunk.end() > sequence).toList();
        chunks.subList(chunks.size() - undone.size(), chunks.size()).clear();
        nextSequence = sequence;
        clearMemory();
        // If an upload fails, this epoch ends, and cleanup takes all that it left unpublished.
        var _ = stepsOf(undone)
                .thenAccept(tables -> voidObjects.accept(tables.stream()
                        .flatMap(table -> table.segments().stream())
                        .map(segment -> segment.file().object())
                        .distinct()
                        .toList()));
    }

    /** Takes over the changes of a transaction that has rows of other tables only. */
    void append(OpenTransaction other, Uploader uploader) {
        schemaChanges.addAll(other.schemaChanges);
        if (other.nextSequence > 0) {
            if (!events.isEmpty()) {
                spill(uploader);
            }
            chunks.addAll(other.chunks);
            events.addAll(other.events);
            records = other.records;
            weight = other.weight;
            nextSequence = Math.max(nextSequence, other.nextSequence);
        }
    }

    boolean hasChunks() {
        return !chunks.isEmpty();
    }

    /** The steps of the chunks in order, once they are stored. */
    private static CompletableFuture<List<TableSteps>> stepsOf(List<Chunk> chunks) {
        return Uploader.allOf(chunks.stream().map(Chunk::stored).toList())
                .thenApply(stored -> stored.stream().flatMap(List::stream).toList());
    }

    CompletableFuture<List<TableSteps>> committedChunks(Commit commit) {
        return stepsOf(chunks)
                .thenApply(tables -> tables.stream()
                        .map(table -> new TableSteps(
                                table.tableId(),
                                table.steps().stream()
                                        .map(step -> stamp(step, commit))
                                        .toList()))
                        .toList());
    }

    private static Step stamp(Step step, Commit commit) {
        return switch (step) {
            case Segment segment ->
                new Segment(segment.kind(), segment.file(), segment.deadRows(), Optional.of(commit));
            case Truncation truncation -> new Truncation(commit, truncation.sequence());
        };
    }
}
