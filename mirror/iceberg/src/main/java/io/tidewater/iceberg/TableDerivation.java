package io.tidewater.iceberg;

import static io.tidewater.table.history.HistoryColumns.joined;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import com.google.common.collect.Range;
import com.google.common.collect.Streams;
import io.tidewater.base.Environment;
import io.tidewater.base.Position;
import io.tidewater.objects.ObjectStore;
import io.tidewater.scan.ScanRequest;
import io.tidewater.table.history.HistoryColumns;
import io.tidewater.table.history.TableHistory;
import io.tidewater.table.metalog.ChangeColumns;
import io.tidewater.table.metalog.Segment;
import io.tidewater.table.metalog.Truncation;
import io.tidewater.table.parquet.ByteSource;
import io.tidewater.table.parquet.ColumnStats;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.parquet.EncodedFile;
import io.tidewater.table.parquet.ParquetReader;
import io.tidewater.table.parquet.ParquetWriter;
import io.tidewater.table.schema.ClockFall;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.Restore;
import io.tidewater.table.schema.SkippedPositions;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.TimeBreak;
import io.tidewater.table.schema.Value;
import io.tidewater.table.shard.Shards;
import io.tidewater.table.state.DeleteVectors;
import io.tidewater.table.state.Descent;
import io.tidewater.table.state.Exactness;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.TableState;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.Mask;
import io.tidewater.table.vector.RowBlock;
import io.tidewater.table.vector.VectorBuilder;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.RowDelta;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.deletes.BaseDVFileWriter;
import org.apache.iceberg.io.OutputFileFactory;
import org.apache.iceberg.metrics.MetricsReporter;

/** Derives one relation's Iceberg v3 table, with one snapshot, from one version. Nothing is written to the store. */
final class TableDerivation {
    private static final int FORMAT_VERSION = 3;
    private static final MetricsReporter SILENT = _ -> {};
    private static final int DELETE_VECTOR_CACHE_BYTES = 1 << 20;

    /** PyIceberg 0.11 compares such a default, a Python object, with a filter's raw number or bytes. */
    private static final Set<ColumnType.Kind> MISCOMPARED_IN_PYTHON =
            Set.of(ColumnType.Kind.DATE, ColumnType.Kind.TIMESTAMP, ColumnType.Kind.TIMESTAMPTZ, ColumnType.Kind.UUID);

    private final Environment environment;
    private final ObjectStore store;
    private final Rewrites rewrites;
    private final ColumnConversions conversions;
    private final MirrorState state;
    private final TableState table;
    private final ScanRequest.Kind kind;
    private final boolean feed;
    private final boolean forPython;
    private final List<Column> columns;
    private final Set<Integer> presentColumnIds;

    TableDerivation(
            Environment environment,
            ObjectStore store,
            Rewrites rewrites,
            ColumnConversions conversions,
            MirrorState state,
            Relation relation,
            boolean forPython) {
        this.forPython = forPython;
        this.environment = environment;
        this.store = store;
        this.rewrites = rewrites;
        this.conversions = conversions;
        this.state = state;
        this.table = state.table(relation.tableId());
        this.feed = relation.feed();
        this.kind = relation.kind();
        List<Column> stored = switch (kind) {
            case ROWS -> table.schema().columns();
            case FEED -> ChangeColumns.of(table.schema());
            case HISTORY -> joined(table.schema().columns(), HistoryColumns.ALL);
        };
        long oldest = switch (kind) {
            case ROWS -> Long.MAX_VALUE;
            case FEED -> table.feed().oldestPosition().value();
            case HISTORY -> 0;
        };
        this.columns = stored.stream()
                .filter(column -> !column.isUnshared() && Shards.feedSince(column) <= oldest)
                .toList();
        this.presentColumnIds = joined(ChangeColumns.of(table.schema()), HistoryColumns.ALL).stream()
                .map(Column::id)
                .collect(Collectors.toUnmodifiableSet());
    }

    IcebergTable derive(UUID mirror, String location) throws IOException {
        List<Part> found = switch (kind) {
            case ROWS -> targetParts();
            case FEED -> feedParts();
            case HISTORY -> joined(targetParts(), endedParts());
        };
        List<Part> parts = found.isEmpty() ? List.of(placeholder()) : found;
        List<Serving> servings = columns.stream()
                .map(column -> conversions.choose(column, state.database(), parts))
                .toList();
        List<Serving.Converted> converted = Streams.stream(Iterables.filter(servings, Serving.Converted.class))
                .toList();
        boolean startsWithKey =
                kind == ScanRequest.Kind.ROWS && table.schema().keyColumnIds().contains(1);
        List<Content> contents = ColumnConversions.inWaves(
                        environment, parts, part -> conversions.content(part, columns, converted, startsWithKey))
                .toList();
        var draft = new DraftTable(
                emptyTable(mirror, location, servings), state.version().value());
        var iceberg = new BaseTable(draft, table.schema().name(), SILENT);
        RowDelta snapshot = iceberg.newRowDelta()
                .set(
                        "tidewater.position",
                        Long.toString(state.applied().position().value()));
        if (kind == ScanRequest.Kind.HISTORY) {
            describeHistory(snapshot);
        } else if (feed) {
            snapshot.set("tidewater.oldest_position", Long.toString(oldestPosition()));
            snapshot.set(
                    "tidewater.skipped_positions",
                    SkippedPositions.of(state.database()).listed());
        }
        Map<String, Content> files = new HashMap<>();
        var deletes = new BaseDVFileWriter(
                OutputFileFactory.builderFor(iceberg, 0, 0)
                        .format(FileFormat.PUFFIN)
                        .operationId("deletes")
                        .build(),
                _ -> null);
        PartitionSpec spec = PartitionSpec.unpartitioned();
        for (Part part : parts) {
            Content content = contents.get(files.size());
            String path = "%s/data/%d.parquet".formatted(location, files.size());
            files.put(path, content);
            snapshot.addRows(DataFiles.builder(spec)
                    .withPath(path)
                    .withFormat(FileFormat.PARQUET)
                    .withFileSizeInBytes(content.length())
                    .withMetrics(IcebergValues.metrics(part.file(), servings))
                    .build());
            part.hidden().forEach(row -> deletes.delete(path, row, spec, null));
        }
        deletes.close();
        deletes.result().deleteFiles().forEach(snapshot::addDeletes);
        snapshot.commit();

        // Some engines insist on a name that the specification gives. Each position is a table with one version.
        String metadataLocation = draft.metadataFileLocation("v1.metadata.json");
        TableMetadata metadata = RowLineage.removedFrom(draft.current());
        String manifestList = metadata.currentSnapshot().manifestListLocation();
        for (Map.Entry<String, byte[]> file : draft.files().entrySet()) {
            byte[] bytes = file.getValue();
            files.put(
                    file.getKey(),
                    new Content.Derived(
                            file.getKey().equals(manifestList) ? RowLineage.removedFromManifestList(bytes) : bytes));
        }
        files.put(
                metadataLocation,
                new Content.Derived(TableMetadataParser.toJson(metadata).getBytes(UTF_8)));
        return new IcebergTable(table.schema(), metadata, metadataLocation, files);
    }

    private void describeHistory(RowDelta snapshot) {
        TableHistory history = state.histories().of(table.schema()).orElseThrow();
        long oldest = Math.max(
                history.gaps().getFirst().end().position(),
                state.histories().horizon().position().value());
        snapshot.set("tidewater.oldest_position", Long.toString(oldest));
        snapshot.set(
                "tidewater.gaps",
                Stream.concat(history.gaps().stream().skip(1), history.losses().stream())
                        .map(gap -> gap.first().position() + "-" + gap.end().position())
                        .collect(Collectors.joining(",")));
    }

    /**
     * A file is served as stored unless it lacks a value that Iceberg's schema cannot supply: the position of a large
     * transaction's chunk, a default such as NaN, a delete's null in place of a default, or a value of a former type.
     * Then it is written again with every column, rows in place. Dropped columns are blanked, and so are bounds of UUIDs.
     */
    private Part part(DataFile file, List<Column> resolved, Mask hidden) {
        String origin = file.object() + "@" + file.offset();
        boolean complete = IntStream.range(0, columns.size())
                .allMatch(i -> file.has(columns.get(i))
                        ? resolved.get(i).id() == columns.get(i).id()
                        : isSuppliedBySchema(columns.get(i), resolved.get(i).initialDefault())
                                // A refill has hidden all rows of a table's file with a former column.
                                && !(kind != ScanRequest.Kind.ROWS && file.has(file.asStored(resolved.get(i)))));
        boolean deletesLackDefaults =
                feed && mayHoldDeletes(file) && resolved.stream().anyMatch(column -> showsDefault(file, column));
        if (complete && !deletesLackDefaults) {
            boolean holdsDropped =
                    file.columns().stream().anyMatch(stats -> !presentColumnIds.contains(stats.columnId()));
            boolean holdsUuids = columns.stream()
                    .anyMatch(column -> column.type().kind() == ColumnType.Kind.UUID && file.has(column));
            return new Part(
                    file,
                    origin,
                    () -> ByteSource.of(environment, store, file),
                    holdsDropped || holdsUuids
                            ? new Content.Redacted(file, presentColumnIds)
                            : new Content.Stored(file),
                    hidden);
        }
        Supplier<EncodedFile> rewrite = () -> rewrites.run(file, columns, () -> {
            // An earlier copy of the table may have had another key.
            var writer = new ParquetWriter(
                    columns,
                    kind == ScanRequest.Kind.ROWS
                                    && columns.containsAll(table.schema().keyColumns())
                            ? table.schema().keyColumnIds()
                            : List.of());
            ParquetReader.open(file, ByteSource.of(environment, store, file).fetched(0, file.length()))
                    .blocks(resolved)
                    .forEachRemaining(block ->
                            writer.append(deletesLackDefaults ? withBareDeletes(file, resolved, block) : block));
            return writer.finish();
        });
        DataFile rewritten = rewrite.get().unplaced();
        var content =
                new Content.Rewritten(rewritten.length(), () -> rewrite.get().bytes());
        return new Part(
                rewritten,
                origin + " rewritten",
                () -> ByteSource.of(content.read(environment, store, 0, content.length()), 0),
                content,
                hidden);
    }

    /** Of the operations, {@code delete} sorts first. */
    private static boolean mayHoldDeletes(DataFile segment) {
        return !(segment.stats(ChangeColumns.OPERATION).min() instanceof Value.OfBytes(byte[] least))
                || least[0] == 'd';
    }

    private static boolean showsDefault(DataFile file, Column column) {
        return !file.has(column) && column.initialDefault().isPresent() && column.id() <= TableSchema.ROW_ID.id();
    }

    private RowBlock withBareDeletes(DataFile segment, List<Column> resolved, RowBlock block) {
        var operations = (BytesVector) block.column(columns.indexOf(ChangeColumns.OPERATION));
        return new RowBlock(IntStream.range(0, columns.size())
                .mapToObj(i -> showsDefault(segment, resolved.get(i))
                        ? ChangeColumns.nullWhereNoRow(block.column(i), operations)
                        : block.column(i))
                .toList());
    }

    private TableMetadata emptyTable(UUID mirror, String location, List<Serving> servings) {
        Schema schema = IcebergValues.schema(servings);
        TableMetadata.Builder builder = TableMetadata.buildFromEmpty(FORMAT_VERSION)
                .assignUUID(UUID.nameUUIDFromBytes("%s/%d/%s"
                                .formatted(mirror, table.id(), kind == ScanRequest.Kind.HISTORY ? kind : feed)
                                .getBytes(UTF_8))
                        .toString())
                .setLocation(location)
                .setCurrentSchema(schema, schema.highestFieldId())
                .setDefaultPartitionSpec(PartitionSpec.unpartitioned())
                .setDefaultSortOrder(SortOrder.unsorted());
        return builder.discardChanges().build();
    }

    private List<Part> targetParts() {
        var vectors = new DeleteVectors(environment, store, DELETE_VECTOR_CACHE_BYTES);
        return ColumnConversions.inWaves(
                        environment,
                        List.copyOf(table.files().values()),
                        file -> part(file.file(), columns, vectors.mask(file.deletes())))
                .toList();
    }

    private List<Part> endedParts() {
        TableHistory history = state.histories().of(table.schema()).orElseThrow();
        List<Part> owed = new OwedVersions(environment, store, rewrites, history)
                .parts(new DeleteVectors(environment, store, DELETE_VECTOR_CACHE_BYTES));
        return joined(
                ColumnConversions.inWaves(
                                environment,
                                history.files(),
                                file -> endedPart(file.file(), history.schemas().descentOf(file.copyId())))
                        .toList(),
                owed);
    }

    private Part endedPart(DataFile file, Descent descent) {
        Part part = part(file, columns.stream().map(descent::resolve).toList(), Mask.NONE);
        return new Exactness(
                        table.schema(),
                        descent,
                        new Segment(Segment.Kind.INSERTS, file, 0, Optional.empty()),
                        Position.ZERO)
                .firstFlaw(ByteSource.of(environment, store, file), Mask.NONE)
                .map(reason -> refused(
                        part,
                        HistoryColumns.ALL,
                        "InexactEntry",
                        "A version that ended by position %d %s. Read those that ended later, or use SQL."
                                .formatted(HistoryColumns.greatest(file, HistoryColumns.TO_POSITION), reason)))
                .orElse(part);
    }

    private List<Part> feedParts() {
        LongFunction<Descent> descents = table.feed().past().descents();
        Stream<Part> kept = Streams.mapWithIndex(table.feed().steps(page -> page.read(environment, store)), Map::entry)
                .filter(step ->
                        step.getKey().lastPosition().isAtOrAfter(table.feed().oldestPosition()))
                .map(step -> switch (step.getKey()) {
                    case Segment segment -> feedPart(segment, descents.apply(step.getValue()));
                    case Truncation truncation -> truncationRow(truncation);
                });
        return Stream.concat(gaps(), kept).toList();
    }

    /**
     * The catalog sees no filter, but an engine reads each of these unless its filter rules it out. Positions that a plain
     * restart may have skipped get none, since it would stop every reader from before them.
     */
    private Stream<Part> gaps() {
        return Streams.concat(missingEntries(), restores().map(this::lostHistory), timeBreaks());
    }

    private Stream<Restore> restores() {
        return Restore.all(state.database()).stream()
                .filter(restore ->
                        table.feed().completeFrom().value() <= restore.skip().through());
    }

    private long oldestPosition() {
        return restores()
                .mapToLong(restore -> restore.skip().through() + 2)
                .max()
                .orElse(table.feed().completeFrom().value());
    }

    /** A reader from the last lost position must meet it too. */
    private Part lostHistory(Restore restore) {
        return gap(
                Range.closed(restore.skip().after() + 1, restore.skip().through() + 1),
                Range.encloseAll(List.of(restore.afterMicros(), restore.resumedMicros())),
                "The source went back to position %d in a restore. Filter this feed by _position > %d or later. If you have read beyond the former, read the table again."
                        .formatted(restore.skip().after(), restore.skip().through() + 1));
    }

    /** Their position is below all, so they stop no reader who goes by position. */
    private Stream<Part> timeBreaks() {
        return TimeBreak.certain(state.database()).stream()
                .filter(broken -> broken.position().value() > oldestPosition())
                .map(broken -> gap(
                        Range.singleton(-1L),
                        broken.times(),
                        "This feed cannot be followed by time, since %s at position %d. Give a lower bound of _position."
                                .formatted(broken.cause(), broken.position().value())));
    }

    private Stream<Part> missingEntries() {
        List<ClockFall> falls = ClockFall.amongCommits(state.database());
        return table.feed().past().gaps().all().stream()
                .filter(gap -> !gap.isPresumed())
                .map(gap -> gap(
                        gap.positions(),
                        gap.times(falls),
                        "This feed lacks entries after position %d and up to %d. Filter it by _position > %2$d or later. If you need those entries, read the table again."
                                .formatted(
                                        gap.after().position().value(),
                                        gap.through().position().value())));
    }

    private Part gap(Range<Long> positions, Range<Long> times, String message) {
        Part bounds = rows(
                List.of(
                        entryAt(positions.lowerEndpoint(), times.lowerEndpoint()),
                        entryAt(positions.upperEndpoint(), times.upperEndpoint())),
                Mask.of(0, 1));
        return refused(
                bounds, List.of(ChangeColumns.POSITION, ChangeColumns.COMMIT_TIME), "EntriesAreMissing", message);
    }

    private static Map<Column, Value> entryAt(long position, long timeMicros) {
        return Map.of(
                ChangeColumns.POSITION,
                new Value.OfLong(position),
                ChangeColumns.COMMIT_TIME,
                new Value.OfLong(timeMicros));
    }

    /** A file with an entry that cannot be shown fails when it is read, so a reader who skips it by position goes on. */
    private Part feedPart(Segment segment, Descent descent) {
        Mask expired = expiredRows(segment);
        Part part = part(
                segment.file(),
                segment.resolve(columns.stream().map(descent::resolve).toList()),
                expired);
        return new Exactness(
                        table.schema(), descent, segment, table.feed().past().upgradedAfter())
                .firstFlaw(ByteSource.of(environment, store, segment.file()), expired)
                .map(reason -> refused(
                        part,
                        ChangeColumns.ALL,
                        "InexactEntry",
                        "An entry up to position %s of this feed %s. Read the feed from after that position, or with SQL."
                                .formatted(segment.lastPosition(), reason)))
                .orElse(part);
    }

    /** Only some columns keep their bounds, since a filter on another must not pass over the file. */
    private static Part refused(Part part, List<Column> bounded, String type, String message) {
        DataFile file = part.file();
        List<ColumnStats> unbounded = file.columns().stream()
                .map(stats -> bounded.stream().anyMatch(column -> column.id() == stats.columnId())
                        ? stats
                        : new ColumnStats(
                                stats.columnId(), Math.min(stats.nullCount(), file.rows() - 1), 0, null, null))
                .toList();
        return new Part(
                file.with(unbounded),
                part.origin(),
                part.source(),
                new Content.Refused(file.length(), type, message),
                part.hidden());
    }

    private Mask expiredRows(Segment segment) {
        Position oldest = table.feed().oldestPosition();
        if (segment.firstPosition().isAtOrAfter(oldest)) {
            return Mask.NONE;
        }
        var positions =
                (LongVector) ParquetReader.open(segment.file(), ByteSource.of(environment, store, segment.file()))
                        .readAll(List.of(ChangeColumns.POSITION))
                        .column(0);
        return Mask.of(IntStream.range(0, positions.size())
                .filter(row -> positions.get(row) < oldest.value())
                .toArray());
    }

    /** A truncation is a step in the log and a row in the feed, so it gets a file of that one row. */
    private Part truncationRow(Truncation truncation) {
        return oneRow(
                Map.of(
                        ChangeColumns.POSITION,
                        new Value.OfLong(truncation.commit().position().value()),
                        ChangeColumns.SEQUENCE,
                        new Value.OfLong(truncation.sequence()),
                        ChangeColumns.COMMIT_TIME,
                        new Value.OfLong(truncation.commit().timeMicros()),
                        ChangeColumns.OPERATION,
                        new Value.OfBytes("truncate".getBytes(UTF_8))),
                Mask.NONE);
    }

    /** A deleted row gives an empty table a manifest. Without one, its scans would be planned unseen by {@link Connection}. */
    private Part placeholder() {
        return oneRow(Map.of(ChangeColumns.POSITION, new Value.OfLong(0)), Mask.of(0));
    }

    private Part oneRow(Map<Column, Value> values, Mask hidden) {
        return rows(List.of(values), hidden);
    }

    private Part rows(List<Map<Column, Value>> rows, Mask hidden) {
        List<Column> all = ChangeColumns.of(table.schema());
        var block = new RowBlock(all.stream()
                .map(column -> {
                    VectorBuilder vector = VectorBuilder.of(column.type(), rows.size());
                    rows.forEach(values -> vector.addValue(values.get(column)));
                    return vector.build();
                })
                .toList());
        EncodedFile file = new ParquetWriter(all, List.of(ChangeColumns.POSITION.id()))
                .append(block)
                .finish();
        return new Part(
                file.unplaced(), "", () -> ByteSource.of(file.bytes(), 0), new Content.Derived(file.bytes()), hidden);
    }

    private boolean isSuppliedBySchema(Column column, Optional<Value> missing) {
        return missing.equals(column.initialDefault().map(value -> IcebergValues.schemaDefault(column.type(), value)))
                && !(forPython
                        && missing.isPresent()
                        && MISCOMPARED_IN_PYTHON.contains(column.type().kind()));
    }
}
