package io.tidewater.capture;

import com.google.common.collect.Lists;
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
        final int origin;
        final int start;
        int end;
        int count;

        Rows(TableSchema table, int origin, int start) {
            this.table = table;
            this.origin = origin;
            this.start = start;
        }
    }

    private record Truncate(int tableId, long sequence) implements Event {}

    private final List<Event> events = new ArrayList<>();
    private final List<Truncate> truncations = new ArrayList<>();
    private final List<Function<Position, List<SchemaChange>>> schemaChanges = new ArrayList<>();
    private final List<Chunk> chunks = new ArrayList<>();
    private ByteOutput records;
    private long nextSequence;
    private int sequenceStep = 1;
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

    /** Its changes are to come ahead of another transaction's, and their own order does not matter. */
    void countDown() {
        nextSequence = -1;
        sequenceStep = -1;
    }

    /** @param origin the id under which chunks list the row. For a shard's, that is not the id of the table that will store it. */
    void row(TableSchema table, int origin, Operation operation, byte[] row, int offset, int length) {
        Rows rows;
        if (!events.isEmpty()
                && events.getLast() instanceof Rows last
                && last.origin == origin
                && last.table.version() == table.version()) {
            rows = last;
        } else {
            rows = new Rows(table, origin, records.size());
            add(rows);
        }
        RowRecords.write(records, operation, nextSequence, row, offset, length);
        nextSequence += sequenceStep;
        rows.end = records.size();
        rows.count++;
        weight += RowRecords.weight(table, length);
    }

    void truncate(int tableId) {
        truncations.add(new Truncate(tableId, nextSequence++));
        add(truncations.getLast());
    }

    /** The ids of the tables that it has truncated. */
    List<Integer> truncated() {
        return Lists.transform(truncations, Truncate::tableId);
    }

    private void add(Event event) {
        events.add(event);
        weight += EVENT_WEIGHT;
    }

    /** Takes the change as a function of the position, which only the commit will tell. */
    void changeSchema(Function<Position, SchemaChange> change) {
        schemaChanges.add(position -> List.of(change.apply(position)));
    }

    /** The function is called once. */
    void changeSchemas(Function<Position, List<SchemaChange>> changes) {
        schemaChanges.add(changes);
    }

    List<SchemaChange> schemaChanges(Position position) {
        return schemaChanges.isEmpty()
                ? List.of()
                : schemaChanges.stream()
                        .flatMap(change -> change.apply(position).stream())
                        .toList();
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
                    buffer.runFor(commit == null ? rows.origin : rows.table.id(), rows.table)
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
        truncations.removeIf(truncation -> truncation.sequence() >= sequence);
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
            truncations.addAll(other.truncations);
            records = other.records;
            weight = other.weight;
            nextSequence = Math.max(nextSequence, other.nextSequence);
        }
    }

    /** Takes away all that it has spilled. */
    CompletableFuture<List<TableSteps>> takeChunks() {
        CompletableFuture<List<TableSteps>> steps = stepsOf(List.copyOf(chunks));
        chunks.clear();
        return steps;
    }

    /** In place of those that were taken. */
    void putChunks(CompletableFuture<List<TableSteps>> steps) {
        chunks.add(new Chunk(Long.MAX_VALUE, steps));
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
