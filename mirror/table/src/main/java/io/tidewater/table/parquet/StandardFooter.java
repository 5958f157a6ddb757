package io.tidewater.table.parquet;

import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.Value;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.DateType;
import org.apache.parquet.format.DecimalType;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.MicroSeconds;
import org.apache.parquet.format.PageEncodingStats;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.StringType;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.TimestampType;
import org.apache.parquet.format.TypeDefinedOrder;
import org.apache.parquet.format.UUIDType;
import org.apache.parquet.format.Util;

/** Builds the footer that other Parquet readers use. */
final class StandardFooter {
    private final List<SchemaElement> fields = new ArrayList<>();
    private final List<org.apache.parquet.format.RowGroup> groups = new ArrayList<>();

    StandardFooter(List<Column> columns, List<Integer> keyColumnIds) {
        Set<String> names = new HashSet<>();
        for (Column column : columns) {
            fields.add(field(column, keyColumnIds.contains(column.id()), names));
        }
    }

    /** A table may have a column named like one that we add, so it takes a free name. Iceberg readers go by id. */
    static SchemaElement field(Column column, boolean required, Set<String> takenNames) {
        String name = column.name();
        while (!takenNames.add(name)) {
            name += "_";
        }
        return annotate(new SchemaElement(name), column.type())
                .setType(PhysicalType.of(column.type()).parquetType)
                .setField_id(column.id())
                .setRepetition_type(required ? FieldRepetitionType.REQUIRED : FieldRepetitionType.OPTIONAL);
    }

    static org.apache.parquet.format.ColumnChunk chunk(SchemaElement field, int rows, ChunkEncoder.Written written) {
        return new org.apache.parquet.format.ColumnChunk(0).setMeta_data(describe(field, rows, written));
    }

    /** The chunks are in the order of the columns. */
    void addRowGroup(int rows, List<ChunkEncoder.Written> chunks) {
        List<org.apache.parquet.format.ColumnChunk> columns = new ArrayList<>();
        long uncompressed = 0;
        long stored = 0;
        for (int i = 0; i < chunks.size(); i++) {
            ChunkEncoder.Written written = chunks.get(i);
            columns.add(chunk(fields.get(i), rows, written));
            uncompressed += written.uncompressedLength();
            stored += written.chunk().length();
        }
        groups.add(new org.apache.parquet.format.RowGroup(columns, uncompressed, rows)
                .setFile_offset(chunks.getFirst().chunk().offset())
                .setTotal_compressed_size(stored));
    }

    void writeTo(ByteOutput file, int rows) {
        List<SchemaElement> schema =
                new ArrayList<>(List.of(new SchemaElement("table").setNum_children(fields.size())));
        schema.addAll(fields);
        FileMetaData metadata = new FileMetaData(1, schema, rows, groups)
                .setCreated_by(FooterChecksum.CREATED_BY)
                .setColumn_orders(Collections.nCopies(fields.size(), ColumnOrder.TYPE_ORDER(new TypeDefinedOrder())));
        write(metadata, file);
    }

    static void write(FileMetaData metadata, ByteOutput file) {
        int start = file.size();
        try {
            Util.writeFileMetaData(metadata, file);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        file.writeInt(file.size() - start);
        FooterChecksum.seal(file.array(), start, file.size());
    }

    private static SchemaElement annotate(SchemaElement field, ColumnType type) {
        int width = PhysicalType.of(type).width;
        if (width > 0) {
            field.setType_length(width);
        }
        return switch (type.kind()) {
            case BOOLEAN, SMALLINT, INTEGER, BIGINT, REAL, DOUBLE, BYTEA -> field;
            case NUMERIC ->
                field.setLogicalType(LogicalType.DECIMAL(new DecimalType(type.scale(), type.precision())))
                        .setConverted_type(ConvertedType.DECIMAL)
                        .setPrecision(type.precision())
                        .setScale(type.scale());
            case TEXT, VARCHAR, JSON, OTHER ->
                field.setLogicalType(LogicalType.STRING(new StringType())).setConverted_type(ConvertedType.UTF8);
            case DATE -> field.setLogicalType(LogicalType.DATE(new DateType())).setConverted_type(ConvertedType.DATE);
            case TIMESTAMP, TIMESTAMPTZ ->
                field.setLogicalType(LogicalType.TIMESTAMP(new TimestampType(
                                type.kind() == ColumnType.Kind.TIMESTAMPTZ, TimeUnit.MICROS(new MicroSeconds()))))
                        .setConverted_type(ConvertedType.TIMESTAMP_MICROS);
            case UUID -> field.setLogicalType(LogicalType.UUID(new UUIDType()));
        };
    }

    private static ColumnMetaData describe(SchemaElement field, int rows, ChunkEncoder.Written written) {
        ColumnChunk chunk = written.chunk();
        ColumnMetaData metadata = new ColumnMetaData(
                field.getType(),
                new ArrayList<>(List.of(Encoding.RLE, written.encoding())),
                List.of(field.getName()),
                chunk.compressed() ? CompressionCodec.ZSTD : CompressionCodec.UNCOMPRESSED,
                rows,
                written.uncompressedLength(),
                chunk.length(),
                written.dataPageOffset());
        if (written.encoding() == Encoding.RLE_DICTIONARY) {
            metadata.setDictionary_page_offset(chunk.offset());
            metadata.addToEncodings(Encoding.PLAIN);
            metadata.addToEncoding_stats(new PageEncodingStats(PageType.DICTIONARY_PAGE, Encoding.PLAIN, 1));
        }
        metadata.addToEncoding_stats(new PageEncodingStats(PageType.DATA_PAGE, written.encoding(), 1));
        return metadata.setStatistics(describe(field, chunk.stats(), chunk.type()));
    }

    /** Iceberg's Java reader compares the bounds of UUIDs as signed numbers, and so skips row groups that match. */
    static boolean mayHaveBounds(SchemaElement field) {
        return !(field.isSetLogicalType() && field.getLogicalType().isSetUUID());
    }

    static Statistics describe(SchemaElement field, ColumnStats stats, PhysicalType type) {
        Statistics statistics = new Statistics().setNull_count(stats.nullCount());
        Value min = stats.min();
        Value max = stats.max();
        // Engines that sort NaN above all numbers would skip it on the word of bounds that leave it out.
        if (min != null && max != null && stats.nanCount() == 0 && mayHaveBounds(field)) {
            statistics.setMin_value(plain(min, type)).setMax_value(plain(max, type));
        }
        return statistics;
    }

    private static byte[] plain(Value value, PhysicalType type) {
        return switch (value) {
            case Value.OfBytes(byte[] bytes) ->
                type.width == 0 ? bytes : Arrays.copyOfRange(bytes, bytes.length - type.width, bytes.length);
            case Value.OfLong(long number) -> {
                ByteOutput out = new ByteOutput(Long.BYTES);
                PlainCodec.encode(new long[] {number}, type, out);
                yield out.toByteArray();
            }
        };
    }
}
