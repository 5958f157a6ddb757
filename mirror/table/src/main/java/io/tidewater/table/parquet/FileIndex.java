package io.tidewater.table.parquet;

import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.key.KeyRange;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Stands in for a file's footer, which has no checksum, no key ranges and no bounds beside NaN, and is slow to parse. */
public record FileIndex(List<RowGroup> rowGroups) {
    public FileIndex {
        rowGroups = List.copyOf(rowGroups);
    }

    /** An index as it is stored, which takes a fifth of the heap. Its row groups are decoded one by one. */
    public static final class Packed {
        private final String object;
        private final byte[] bytes;

        /** For each row group, where it starts in the bytes, and its first row. */
        private final int[] starts;

        /** Makes one read, and shows each row group to the visitor. */
        public Packed(DataFile file, ByteSource source, Consumer<RowGroup> visitor) {
            object = file.object();
            bytes = source.read(file.indexOffset(), file.indexLength());
            ByteInput in = ByteInput.ofStored("The index of a file", object, bytes);
            IntStream.Builder found = IntStream.builder();
            int firstRow = 0;
            for (int index = 0; in.remaining() > 0; index++) {
                found.add(in.position()).add(firstRow);
                RowGroup group = read(in, index, firstRow);
                visitor.accept(group);
                firstRow += group.rows();
            }
            in.check(firstRow == file.rows(), "it belongs to another file");
            starts = found.build().toArray();
        }

        public int size() {
            return starts.length / 2;
        }

        public RowGroup rowGroup(int index) {
            return read(new ByteInput(object, bytes, starts[2 * index], bytes.length), index, starts[2 * index + 1]);
        }

        public long retainedBytes() {
            return 64L + bytes.length + (long) Integer.BYTES * starts.length;
        }

        private RowGroup read(ByteInput in, int index, int firstRow) {
            return new RowGroup(
                    object,
                    index,
                    firstRow,
                    in.readVarInt(),
                    KeyRange.readFrom(in),
                    in.readList(() -> ColumnChunk.readFrom(in)));
        }
    }

    /** Makes one read. */
    public static FileIndex read(DataFile file, ByteSource source) {
        List<RowGroup> groups = new ArrayList<>();
        var _ = new Packed(file, source, groups::add);
        return new FileIndex(groups);
    }

    byte[] encode() {
        ByteOutput out = new ByteOutput();
        for (RowGroup group : rowGroups) {
            out.writeVarLong(group.rows());
            group.keys().writeTo(out);
            out.writeList(group.chunks(), chunk -> chunk.writeTo(out));
        }
        return out.toChecksummedBytes();
    }

    /** Roughly the heap that it keeps alive. */
    public long retainedBytes() {
        return rowGroups.stream().mapToLong(RowGroup::retainedBytes).sum();
    }
}
