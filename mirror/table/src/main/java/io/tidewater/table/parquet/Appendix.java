package io.tidewater.table.parquet;

import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.schema.Column;
import io.tidewater.table.vector.RowBlock;
import io.tidewater.table.vector.RowPicks;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.TypeDefinedOrder;
import org.apache.parquet.format.Util;

/** Gives a file more columns for other readers, without writing its own again: new chunks and a new footer take the footer's place. */
public final class Appendix {
    private Appendix() {}

    /** How many of the file's bytes stay in front. */
    public static int offset(DataFile file) {
        return file.footerOffset();
    }

    /**
     * The bytes that follow those.
     *
     * @param footer the file's bytes from {@link #offset} on, which the caller has tested
     * @param blocks the columns' values, in one block for each row group
     */
    public static byte[] of(DataFile file, byte[] footer, List<Column> columns, Iterator<RowBlock> blocks) {
        FileMetaData metadata = parse(footer);
        Set<String> names =
                metadata.getSchema().stream().map(SchemaElement::getName).collect(Collectors.toSet());
        List<SchemaElement> fields = columns.stream()
                .map(column -> StandardFooter.field(column, false, names))
                .toList();
        for (SchemaElement field : fields) {
            metadata.addToSchema(field);
            metadata.addToColumn_orders(ColumnOrder.TYPE_ORDER(new TypeDefinedOrder()));
        }
        metadata.getSchema().getFirst().setNum_children(metadata.getSchemaSize() - 1);

        var out = new ByteOutput();
        // A group's offset and size stay as they are, since readers divide a file by its groups' middles.
        for (var group : metadata.getRow_groups()) {
            RowBlock block = blocks.next();
            RowPicks rows = RowPicks.of(block);
            for (int i = 0; i < columns.size(); i++) {
                ChunkBuffer buffer = ChunkBuffer.of(columns.get(i));
                buffer.add(rows, i, rows.stretches(0, block.size()));
                ChunkEncoder.Written written = ChunkEncoder.write(columns.get(i), true, buffer, out);
                group.addToColumns(StandardFooter.chunk(
                        fields.get(i),
                        block.size(),
                        written.at(offset(file) + written.chunk().offset())));
            }
        }
        StandardFooter.write(metadata, out);
        out.write(ParquetWriter.MAGIC);
        return out.toByteArray();
    }

    private static FileMetaData parse(byte[] footer) {
        try {
            return Util.readFileMetaData(new ByteArrayInputStream(footer));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
