package io.tidewater.table.metalog;

import io.tidewater.base.Position;
import io.tidewater.table.schema.SourceCursor;
import io.tidewater.table.source.SourceMark;
import io.tidewater.table.source.SourceScope;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * One batch: the whole commits {@code (after, through]}. An entry without commits is a heartbeat, which is also how a
 * new capture worker fences the last one. Every entry repeats the running state, so the newest is enough to resume from.
 *
 * <p>To follow a batch, take its {@link SchemaChange.Define}s, then its steps, then its drops. Each segment holds rows
 * of one version of its table's schema.
 *
 * @param head where the batch ends
 * @param served what query nodes serve: the end of this batch or an earlier one, never moving backward
 * @param cursor where the first source resumes; empty before the first commit
 * @param totalRows the rows in the segments of this entry and all before it; those of a version's batch are applied,
 *     and the rest are pending
 * @param tables in ascending order of id
 * @param voidedObjects chunks of transactions that rolled back, which no entry will ever name otherwise
 * @param freshness the latest that capture knows, which may lie beyond this batch
 */
public record MetalogEntry(
        Position after,
        Watermark head,
        Watermark served,
        Optional<SourceCursor> cursor,
        long totalRows,
        List<SchemaChange> schemaChanges,
        List<TableSteps> tables,
        List<String> voidedObjects,
        Optional<Freshness> freshness,
        FurtherSources further) {

    /** The state of a mirror that holds nothing yet. */
    public static final MetalogEntry EMPTY = new MetalogEntry(
            Position.ZERO, Watermark.START, Watermark.START, Optional.empty(), 0, List.of(), List.of(), List.of());

    public MetalogEntry {
        schemaChanges = List.copyOf(schemaChanges);
        tables = List.copyOf(tables);
        voidedObjects = List.copyOf(voidedObjects);
    }

    /** Of a mirror with one source. */
    public MetalogEntry(
            Position after,
            Watermark head,
            Watermark served,
            Optional<SourceCursor> cursor,
            long totalRows,
            List<SchemaChange> schemaChanges,
            List<TableSteps> tables,
            List<String> voidedObjects,
            Optional<Freshness> freshness) {
        this(
                after,
                head,
                served,
                cursor,
                totalRows,
                schemaChanges,
                tables,
                voidedObjects,
                freshness,
                FurtherSources.NONE);
    }

    /** One that says nothing of freshness. */
    public MetalogEntry(
            Position after,
            Watermark head,
            Watermark served,
            Optional<SourceCursor> cursor,
            long totalRows,
            List<SchemaChange> schemaChanges,
            List<TableSteps> tables,
            List<String> voidedObjects) {
        this(after, head, served, cursor, totalRows, schemaChanges, tables, voidedObjects, Optional.empty());
    }

    public Position through() {
        return head.position();
    }

    public Position serveThrough() {
        return served.position();
    }

    /** An entry that follows this one and changes nothing. */
    public MetalogEntry repeated() {
        return new MetalogEntry(
                through(),
                head,
                served,
                cursor,
                totalRows,
                List.of(),
                List.of(),
                List.of(),
                Optional.empty(),
                new FurtherSources(further.lastNumber(), further.cursors(), Map.of(), List.of()));
    }

    public Optional<SourceCursor> cursorOf(int source) {
        return source == 0 ? cursor : Optional.ofNullable(further.cursors().get(source));
    }

    /** The source of this name, which is empty for the first. */
    public Optional<SourceScope> source(String name) {
        return name.isEmpty()
                ? Optional.of(SourceMark.among(head.sources(), 0)
                        .map(SourceMark::source)
                        .orElse(SourceScope.FIRST))
                : head.sources().stream()
                        .map(SourceMark::source)
                        .filter(it -> it.name().equals(name))
                        .findAny();
    }

    public long rows() {
        return tables.stream().mapToLong(TableSteps::rows).sum();
    }

    /** The objects that hold this batch's segments. No other entry names them. */
    public List<String> objects() {
        return tables.stream()
                .flatMap(table -> table.segments().stream())
                .map(segment -> segment.file().object())
                .distinct()
                .toList();
    }

    public byte[] encode() {
        return MetalogCodec.encode(this);
    }

    public static MetalogEntry decode(byte[] bytes) {
        return MetalogCodec.decode(bytes);
    }
}
