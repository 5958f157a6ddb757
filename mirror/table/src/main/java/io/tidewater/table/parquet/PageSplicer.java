package io.tidewater.table.parquet;

import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.schema.Column;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.RowBlock;
import io.tidewater.table.vector.RowPicks;
import java.util.ArrayList;
import java.util.List;

/** Changes the columns of a {@linkplain ParquetWriter#finishPage page}, and copies the chunks that stay without decoding them. */
public final class PageSplicer {
    private PageSplicer() {}

    /** The page has one row group, whose key does not include the column. */
    public static EncodedFile withColumn(DataFile page, ParquetReader reader, Column column, ColumnVector values) {
        RowGroup group = reader.index().rowGroups().getFirst();
        var out = new ByteOutput(page.length() + values.size());
        out.write(ParquetWriter.MAGIC);
        List<ColumnChunk> chunks = new ArrayList<>();
        for (ColumnChunk chunk : group.chunks()) {
            if (chunk.stats().columnId() == column.id()) {
                ChunkBuffer buffer = ChunkBuffer.of(column);
                buffer.add(RowPicks.of(RowBlock.of(values)), 0, new int[] {0, values.size()});
                chunks.add(ChunkEncoder.write(column, chunk.optional(), buffer, out)
                        .chunk());
            } else {
                chunks.add(copy(page, reader, chunk, out));
            }
        }
        return finish(page, group, chunks, out);
    }

    /** The page has one row group. */
    public static EncodedFile withOnly(DataFile page, ParquetReader reader, List<Column> columns) {
        RowGroup group = reader.index().rowGroups().getFirst();
        var out = new ByteOutput(page.length());
        out.write(ParquetWriter.MAGIC);
        List<ColumnChunk> chunks = new ArrayList<>();
        for (ColumnChunk chunk : group.chunks(columns)) {
            chunks.add(copy(page, reader, chunk, out));
        }
        return finish(page, group, chunks, out);
    }

    private static ColumnChunk copy(DataFile page, ParquetReader reader, ColumnChunk chunk, ByteOutput out) {
        byte[] bytes = reader.source().read(chunk.offset(), chunk.length());
        new ByteInput("A page in " + page.object(), bytes)
                .check(ByteOutput.checksum(bytes, 0, bytes.length) == chunk.checksum(), "it fails its checksum");
        ColumnChunk copy = chunk.at(out.size());
        out.write(bytes);
        return copy;
    }

    private static EncodedFile finish(DataFile page, RowGroup group, List<ColumnChunk> chunks, ByteOutput out) {
        int indexOffset = out.size();
        out.write(new FileIndex(List.of(new RowGroup("", 0, 0, group.rows(), group.keys(), chunks))).encode());
        return new EncodedFile(
                out.toByteArray(),
                new DataFile(
                        "",
                        0,
                        out.size(),
                        false,
                        indexOffset,
                        out.size() - indexOffset,
                        page.rows(),
                        page.groupBytes(),
                        group.keys(),
                        chunks.stream().map(ColumnChunk::stats).toList()));
    }
}
