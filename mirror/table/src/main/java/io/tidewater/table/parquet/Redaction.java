package io.tidewater.table.parquet;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Util;

/**
 * Blanks some of a file's columns wherever they show: in their chunks, the index and the footer's bounds. It drops the
 * bounds of UUIDs too, which releases up to 0.3.0 stored. Every other byte keeps its place, so that any range of a large file can be served without writing the file again.
 *
 * @param tail replaces the bytes from {@code tailOffset} on
 * @param isNeeded whether the stored file shows anything that it hides
 */
public record Redaction(List<ColumnChunk> blanked, int tailOffset, byte[] tail, boolean isNeeded) {
    /** The footer's length and the magic number. */
    private static final int TRAILER_BYTES = 8;

    /** Makes one read. */
    public static Redaction keeping(Set<Integer> columnIds, DataFile file, ByteSource source) {
        ByteSource fetched = source.fetched(file.indexOffset(), file.length() - file.indexOffset());
        FileIndex index = FileIndex.read(file, fetched);
        byte[] stored = Arrays.copyOf(
                FooterChecksum.read(file, index, fetched), file.length() - TRAILER_BYTES - file.footerOffset());
        byte[] footer = withoutBounds(stored, columnIds);
        byte[] tail = new byte[file.length() - file.indexOffset()];
        // A reader stops at the footer's own end, and ignores the zeros that make up its length.
        System.arraycopy(footer, 0, tail, file.indexLength(), footer.length);
        System.arraycopy(
                fetched.read(file.length() - TRAILER_BYTES, TRAILER_BYTES),
                0,
                tail,
                tail.length - TRAILER_BYTES,
                TRAILER_BYTES);
        return new Redaction(
                index.rowGroups().stream()
                        .flatMap(group -> group.chunks().stream())
                        .filter(chunk -> !columnIds.contains(chunk.stats().columnId()))
                        .toList(),
                file.indexOffset(),
                tail,
                !Arrays.equals(footer, stored));
    }

    /** Changes, in place, bytes that were read from an offset of the file. */
    public void applyTo(byte[] bytes, int offset) {
        int end = offset + bytes.length;
        for (ColumnChunk chunk : blanked) {
            if (chunk.offset() < end && chunk.end() > offset) {
                Arrays.fill(
                        bytes, Math.max(chunk.offset(), offset) - offset, Math.min(chunk.end(), end) - offset, (byte)
                                0);
            }
        }
        int from = Math.max(offset, tailOffset);
        if (from < end) {
            System.arraycopy(tail, from - tailOffset, bytes, from - offset, end - from);
        }
    }

    private static byte[] withoutBounds(byte[] footer, Set<Integer> keptIds) {
        try {
            FileMetaData metadata = Util.readFileMetaData(new ByteArrayInputStream(footer));
            for (int column = 0; column < metadata.getSchemaSize() - 1; column++) {
                SchemaElement field = metadata.getSchema().get(column + 1);
                for (var group : metadata.getRow_groups()) {
                    ColumnMetaData chunk = group.getColumns().get(column).getMeta_data();
                    if (!keptIds.contains(field.getField_id())) {
                        chunk.unsetStatistics();
                    } else if (!StandardFooter.mayHaveBounds(field)) {
                        chunk.setStatistics(new Statistics()
                                .setNull_count(chunk.getStatistics().getNull_count()));
                    }
                }
            }
            var out = new ByteArrayOutputStream();
            Util.writeFileMetaData(metadata, out);
            return out.toByteArray();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
