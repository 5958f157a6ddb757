package io.tidewater.table.parquet;

import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.key.KeyRange;
import java.util.ArrayList;
import java.util.List;

/** Stands in for a file's footer, which has no checksum, no key ranges and no bounds beside NaN, and is slow to parse. */
public record FileIndex(List<RowGroup> rowGroups) {
    public FileIndex {
        rowGroups = List.copyOf(rowGroups);
    }

    /** Makes one read. */
    public static FileIndex read(DataFile file, ByteSource source) {
        ByteInput in = ByteInput.ofStored(
                "The index of a file", file.object(), source.read(file.indexOffset(), file.indexLength()));
        List<RowGroup> groups = new ArrayList<>();
        int firstRow = 0;
        while (in.remaining() > 0) {
            RowGroup group = new RowGroup(
                    file.object(),
                    groups.size(),
                    firstRow,
                    in.readVarInt(),
                    KeyRange.readFrom(in),
                    in.readList(() -> ColumnChunk.readFrom(in)));
            groups.add(group);
            firstRow += group.rows();
        }
        in.check(firstRow == file.rows(), "it belongs to another file");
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
        return rowGroups.stream()
                .mapToLong(group -> 200 + 160L * group.chunks().size())
                .sum();
    }
}
