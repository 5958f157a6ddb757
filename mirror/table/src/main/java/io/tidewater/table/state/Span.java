package io.tidewater.table.state;

import com.google.common.collect.Lists;
import io.tidewater.base.Position;
import io.tidewater.log.Entry;
import io.tidewater.log.LogSlot;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.metalog.MetalogEntry;
import io.tidewater.table.metalog.SchemaChange;
import io.tidewater.table.metalog.Segment;
import io.tidewater.table.metalog.Step;
import io.tidewater.table.metalog.TableSteps;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * A run of whole batches after compaction. It is followed like one batch: definitions, then steps, then drops.
 *
 * @param firstBatch the first slot of the metalog that it stands for
 * @param tables in ascending order of id
 */
public record Span(LogSlot firstBatch, Progress end, List<SchemaChange> schemaChanges, List<TableSteps> tables) {
    public Span {
        schemaChanges = List.copyOf(schemaChanges);
        tables = List.copyOf(tables);
    }

    /** One batch as capture wrote it. */
    public static Span of(Entry entry, MetalogEntry batch) {
        return new Span(
                entry.slot(),
                new Progress(entry.slot(), entry.epoch(), batch.head(), batch.totalRows()),
                batch.schemaChanges(),
                batch.tables());
    }

    public Stream<Segment> segments() {
        return tables.stream().flatMap(table -> table.segments().stream());
    }

    public List<Step> steps(int tableId) {
        int index = Collections.binarySearch(Lists.transform(tables, TableSteps::tableId), tableId);
        return index < 0 ? List.of() : tables.get(index).steps();
    }

    /** Without what lies wholly after a position. It keeps its end, and its segments may hold later changes. */
    public Span begunBy(Position position) {
        if (end.position().isAtOrBefore(position)) {
            return this;
        }
        return new Span(
                firstBatch,
                end,
                schemaChanges.stream()
                        .filter(change -> change.position().isAtOrBefore(position))
                        .toList(),
                tables.stream()
                        .map(table -> new TableSteps(
                                table.tableId(),
                                table.steps().stream()
                                        .filter(step -> step.firstPosition().isAtOrBefore(position))
                                        .toList()))
                        .filter(table -> !table.steps().isEmpty())
                        .toList());
    }

    public long rows() {
        return tables.stream().mapToLong(TableSteps::rows).sum();
    }

    Stream<String> objects() {
        return segments().map(segment -> segment.file().object());
    }

    void writeTo(ByteOutput out) {
        out.writeVarLong(firstBatch.value());
        end.writeTo(out);
        out.writeList(schemaChanges, change -> change.writeTo(out));
        out.writeList(tables, table -> {
            out.writeVarLong(table.tableId());
            out.writeList(table.steps(), step -> step.writeTo(out, out::writeString));
        });
    }

    static Span readFrom(ByteInput in) {
        return new Span(
                new LogSlot(in.readVarLong()),
                Progress.readFrom(in),
                in.readList(() -> SchemaChange.readFrom(in)),
                in.readList(() ->
                        new TableSteps(in.readVarInt(), in.readList(() -> Step.readFrom(in, in::readString)))));
    }
}
