package io.tidewater.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import io.tidewater.base.Environment;
import io.tidewater.base.Json;
import io.tidewater.objects.ObjectStore;
import io.tidewater.table.metalog.ChangeColumns;
import io.tidewater.table.metalog.Commit;
import io.tidewater.table.metalog.Segment;
import io.tidewater.table.metalog.Truncation;
import io.tidewater.table.parquet.ByteSource;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.parquet.EncodedFile;
import io.tidewater.table.parquet.ParquetReader;
import io.tidewater.table.parquet.ParquetWriter;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.Value;
import io.tidewater.table.state.DeleteVectors;
import io.tidewater.table.state.Extent;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.TableState;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.Mask;
import io.tidewater.table.vector.RowBlock;
import io.tidewater.table.vector.VectorBuilder;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.PartitionData;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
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
    private static final int FIRST_PARTITION_FIELD = 1000;
    private static final int PARALLEL_READS = 32;

    /** @param commit for a chunk of a large transaction, which lacks its position and commit time */
    private record Part(DataFile file, Content content, Mask hidden, Optional<Commit> commit) {
        static Part stored(DataFile file, Mask hidden, Optional<Commit> commit) {
            return new Part(
                    file, new Content.Stored(new Extent(file.object(), file.offset(), file.length())), hidden, commit);
        }
    }

    private final Environment environment;
    private final ObjectStore store;
    private final MirrorState state;
    private final TableState table;
    private final boolean feed;
    private final List<Column> columns;

    TableDerivation(Environment environment, ObjectStore store, MirrorState state, Relation relation) {
        this.environment = environment;
        this.store = store;
        this.state = state;
        this.table = state.table(relation.tableId());
        this.feed = relation.feed();
        this.columns = feed ? ChangeColumns.of(table.schema()) : table.schema().columns();
    }

    IcebergTable derive(UUID mirror, String location) throws IOException {
        List<Part> parts = feed ? feedParts() : targetParts();
        List<List<Column>> specs = Stream.concat(
                        Stream.of(List.<Column>of()),
                        parts.stream().map(part -> List.copyOf(constants(part).keySet())))
                .distinct()
                .toList();
        var draft = new DraftTable(emptyTable(mirror, location, specs), state.version());
        var iceberg = new BaseTable(draft, table.schema().name(), SILENT);
        RowDelta snapshot = iceberg.newRowDelta()
                .set("tidewater.position", Long.toString(state.applied().position()));
        if (feed) {
            snapshot.set("tidewater.oldest_position", Long.toString(table.feed().oldestPosition()));
        }
        Map<String, Content> files = new HashMap<>();
        var deletes = new BaseDVFileWriter(
                OutputFileFactory.builderFor(iceberg, 0, 0)
                        .format(FileFormat.PUFFIN)
                        .operationId("deletes")
                        .build(),
                _ -> null);
        for (Part part : parts) {
            String path = "%s/data/%d.parquet".formatted(location, files.size());
            files.put(path, part.content());
            Map<Column, Value> constants = constants(part);
            List<Column> partitioned = List.copyOf(constants.keySet());
            PartitionSpec spec = draft.current().spec(specs.indexOf(partitioned));
            var partition = new PartitionData(spec.partitionType());
            constants.forEach((column, value) ->
                    partition.set(partitioned.indexOf(column), IcebergValues.partitionValue(column.type(), value)));
            List<Column> described = part.commit().isPresent() ? table.schema().columns() : columns;
            snapshot.addRows(DataFiles.builder(spec)
                    .withPath(path)
                    .withFormat(FileFormat.PARQUET)
                    .withFileSizeInBytes(part.file().length())
                    .withPartition(partition)
                    .withMetrics(IcebergValues.metrics(part.file(), described))
                    .build());
            part.hidden().forEach(row -> deletes.delete(path, row, spec, partition));
        }
        deletes.close();
        deletes.result().deleteFiles().forEach(snapshot::addDeletes);
        snapshot.commit();

        String metadataLocation = draft.metadataFileLocation("table.metadata.json");
        draft.files().forEach((path, bytes) -> files.put(path, new Content.Derived(bytes)));
        files.put(
                metadataLocation,
                new Content.Derived(TableMetadataParser.toJson(draft.current()).getBytes(UTF_8)));
        return new IcebergTable(draft.current(), metadataLocation, files);
    }

    /** The columns that a file lacks and the schema cannot supply. Iceberg reads them from an identity partition. */
    private Map<Column, Value> constants(Part part) {
        Map<Column, Value> constants = new LinkedHashMap<>();
        for (Column column : columns) {
            column.initialDefault()
                    .filter(value ->
                            !IcebergValues.schemaDefault(column.type(), value).equals(value)
                                    && !part.file().has(column))
                    .ifPresent(value -> constants.put(column, value));
        }
        part.commit().ifPresent(commit -> {
            constants.put(ChangeColumns.POSITION, new Value.OfLong(commit.position()));
            constants.put(ChangeColumns.COMMIT_TIME, new Value.OfLong(commit.timeMicros()));
        });
        return constants;
    }

    /** A column must have the same field id in every spec, which Iceberg's builder cannot arrange. */
    private PartitionSpec identitySpec(Schema schema, int id, List<Column> partitioned) {
        var fields = partitioned.stream()
                .map(column -> Map.of(
                        "name",
                        column.name(),
                        "transform",
                        "identity",
                        "source-id",
                        column.id(),
                        "field-id",
                        FIRST_PARTITION_FIELD + columns.indexOf(column)))
                .toList();
        return PartitionSpecParser.fromJson(
                schema, Json.MAPPER.<JsonNode>valueToTree(Map.of("spec-id", id, "fields", fields)));
    }

    /** @param specs the columns of each partition spec, the first of them without any */
    private TableMetadata emptyTable(UUID mirror, String location, List<List<Column>> specs) {
        Schema schema = IcebergValues.schema(columns);
        TableMetadata.Builder builder = TableMetadata.buildFromEmpty(FORMAT_VERSION)
                .assignUUID(UUID.nameUUIDFromBytes(
                                "%s/%d/%b".formatted(mirror, table.id(), feed).getBytes(UTF_8))
                        .toString())
                .setLocation(location)
                .setCurrentSchema(schema, schema.highestFieldId())
                .setDefaultPartitionSpec(PartitionSpec.unpartitioned())
                .setDefaultSortOrder(SortOrder.unsorted());
        for (int id = 1; id < specs.size(); id++) {
            builder.addPartitionSpec(identitySpec(schema, id, specs.get(id)));
        }
        return builder.discardChanges().build();
    }

    private List<Part> targetParts() {
        var vectors = new DeleteVectors(environment, store, DELETE_VECTOR_CACHE_BYTES);
        return Lists.partition(List.copyOf(table.files().values()), PARALLEL_READS).stream()
                .flatMap(wave -> environment
                        .inParallel(
                                wave, file -> Part.stored(file.file(), vectors.mask(file.deletes()), Optional.empty()))
                        .stream())
                .toList();
    }

    private List<Part> feedParts() {
        return table.feed()
                .steps()
                .filter(step -> step.lastPosition() >= table.feed().oldestPosition())
                .map(step -> switch (step) {
                    case Segment segment -> Part.stored(segment.file(), expiredRows(segment), segment.commit());
                    case Truncation truncation -> truncationRow(truncation);
                })
                .toList();
    }

    private Mask expiredRows(Segment segment) {
        long oldest = table.feed().oldestPosition();
        if (segment.firstPosition() >= oldest) {
            return Mask.NONE;
        }
        var positions =
                (LongVector) ParquetReader.open(segment.file(), ByteSource.of(environment, store, segment.file()))
                        .readAll(List.of(ChangeColumns.POSITION))
                        .column(0);
        return Mask.of(IntStream.range(0, positions.size())
                .filter(row -> positions.get(row) < oldest)
                .toArray());
    }

    /** A truncation is a step in the log and a row in the feed, so it gets a file of that one row. */
    private Part truncationRow(Truncation truncation) {
        Map<Column, Value> values = Map.of(
                ChangeColumns.POSITION, new Value.OfLong(truncation.commit().position()),
                ChangeColumns.SEQUENCE, new Value.OfLong(truncation.sequence()),
                ChangeColumns.COMMIT_TIME, new Value.OfLong(truncation.commit().timeMicros()),
                ChangeColumns.OPERATION, new Value.OfBytes("truncate".getBytes(UTF_8)));
        var row = new RowBlock(columns.stream()
                .map(column -> {
                    VectorBuilder vector = VectorBuilder.of(column.type(), 1);
                    vector.addValue(values.get(column));
                    return vector.build();
                })
                .toList());
        EncodedFile file = new ParquetWriter(columns, List.of(ChangeColumns.POSITION.id()))
                .append(row)
                .finish();
        return new Part(file.unplaced(), new Content.Derived(file.bytes()), Mask.NONE, Optional.empty());
    }
}
