package io.tidewater.table.state;

import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.key.KeyRange;
import java.util.List;
import java.util.stream.Stream;

/**
 * An index from key to row over some target files whose key ranges overlap. It holds every row that was live in them when
 * it was written, so it stays right as rows are deleted and files removed. Only apply reads it.
 *
 * @param parts in the order of their keys
 */
public record KeyRun(List<Long> fileIds, List<Part> parts) {
    public KeyRun {
        fileIds = List.copyOf(fileIds);
        parts = List.copyOf(parts);
    }

    /** One object of pages, which ends with their directory. */
    public record Part(KeyRange keys, Extent directory) {}

    public long bytes() {
        return parts.stream().mapToLong(part -> part.directory().offset()).sum();
    }

    /** A file is in one run at most, so its first file names a run. */
    public long id() {
        return fileIds.getFirst();
    }

    public Stream<String> objects() {
        return parts.stream().map(part -> part.directory().object());
    }

    void writeTo(ByteOutput out) {
        out.writeList(fileIds, out::writeVarLong);
        out.writeList(parts, part -> {
            part.keys().writeTo(out);
            part.directory().writeTo(out);
        });
    }

    static KeyRun readFrom(ByteInput in) {
        return new KeyRun(
                in.readList(in::readVarLong), in.readList(() -> new Part(KeyRange.readFrom(in), Extent.readFrom(in))));
    }
}
