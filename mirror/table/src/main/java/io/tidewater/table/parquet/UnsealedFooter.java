package io.tidewater.table.parquet;

import io.tidewater.table.codec.ByteOutput;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DecimalType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Util;

/**
 * Tests a footer that has no {@link FooterChecksum}. All that decides its readers' values stands twice: in the file's index,
 * which has a checksum, or in the footer itself.
 */
final class UnsealedFooter {
    private UnsealedFooter() {}

    static boolean agrees(byte[] footer, FileIndex index) {
        FileMetaData metadata;
        var again = new ByteOutput();
        try {
            metadata = Util.readFileMetaData(new ByteArrayInputStream(footer));
            // The parser passes over what it does not know.
            StandardFooter.write(metadata, again);
            again.write(ParquetWriter.MAGIC);
        } catch (IOException | RuntimeException _) {
            return false;
        }
        List<RowGroup> groups = index.rowGroups();
        int columns = groups.getFirst().chunks().size();
        return Arrays.equals(again.toByteArray(), footer)
                && metadata.getNum_rows()
                        == groups.stream().mapToLong(RowGroup::rows).sum()
                && metadata.getRow_groupsSize() == groups.size()
                && metadata.getSchemaSize() == columns + 1
                && metadata.getSchema().getFirst().getNum_children() == columns
                && IntStream.range(0, groups.size())
                        .allMatch(i -> agrees(metadata.getRow_groups().get(i), metadata.getSchema(), groups.get(i)));
    }

    /** Readers divide a file by its groups' offsets and sizes. */
    private static boolean agrees(
            org.apache.parquet.format.RowGroup stated, List<SchemaElement> schema, RowGroup group) {
        List<ColumnChunk> chunks = group.chunks();
        return stated.getNum_rows() == group.rows()
                && stated.getFile_offset() == chunks.getFirst().offset()
                && stated.getTotal_compressed_size()
                        == chunks.stream().mapToLong(ColumnChunk::length).sum()
                && stated.getColumnsSize() == chunks.size()
                && IntStream.range(0, chunks.size())
                        .allMatch(i -> agrees(schema.get(i + 1), chunks.get(i))
                                && stated.getColumns().get(i).isSetMeta_data()
                                && agrees(
                                        stated.getColumns().get(i).getMeta_data(),
                                        schema.get(i + 1),
                                        chunks.get(i),
                                        group.rows()));
    }

    private static boolean agrees(SchemaElement field, ColumnChunk chunk) {
        return field.getField_id() == chunk.stats().columnId()
                && field.getType() == chunk.type().parquetType
                && field.getType_length() == chunk.type().width
                && field.getRepetition_type()
                        == (chunk.optional() ? FieldRepetitionType.OPTIONAL : FieldRepetitionType.REQUIRED)
                && typesAgree(field);
    }

    /** Parquet states a type in an older form and in a newer. */
    private static boolean typesAgree(SchemaElement field) {
        LogicalType type = Objects.requireNonNullElseGet(field.getLogicalType(), LogicalType::new);
        return switch (field.getConverted_type()) {
            case null -> !type.isSet() || type.isSetUUID();
            case DECIMAL -> type.equals(LogicalType.DECIMAL(new DecimalType(field.getScale(), field.getPrecision())));
            case UTF8 -> type.isSetSTRING();
            case DATE -> type.isSetDATE();
            case TIMESTAMP_MICROS ->
                type.isSetTIMESTAMP() && type.getTIMESTAMP().getUnit().isSetMICROS();
            default -> false;
        };
    }

    /** The bounds that 0.3.0 gave UUIDs reach no reader. */
    private static boolean agrees(ColumnMetaData stated, SchemaElement field, ColumnChunk chunk, int rows) {
        long start = stated.isSetDictionary_page_offset()
                ? stated.getDictionary_page_offset()
                : stated.getData_page_offset();
        return start == chunk.offset()
                && stated.getTotal_compressed_size() == chunk.length()
                && stated.getNum_values() == rows
                && stated.getType() == field.getType()
                && stated.getPath_in_schema().equals(List.of(field.getName()))
                && stated.getCodec() == (chunk.compressed() ? CompressionCodec.ZSTD : CompressionCodec.UNCOMPRESSED)
                && stated.isSetStatistics()
                && (StandardFooter.mayHaveBounds(field)
                        ? stated.getStatistics().equals(StandardFooter.describe(field, chunk.stats(), chunk.type()))
                        : stated.getStatistics().getNull_count()
                                == chunk.stats().nullCount());
    }
}
