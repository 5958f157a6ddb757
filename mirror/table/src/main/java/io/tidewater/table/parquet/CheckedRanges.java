package io.tidewater.table.parquet;

import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.codec.CorruptDataException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/** Reads any range of a file for a reader that tests no checksums, and fails if a chunk or the footer in that range is damaged. */
public final class CheckedRanges {
    private static final int PIECE_BYTES = 1 << 20;

    private record Checked(int offset, int length, int checksum) {
        int end() {
            return offset + length;
        }
    }

    private final String object;
    private final List<Checked> chunks;

    /** Testing such a chunk again for each of its many ranges would read it as many times. */
    private final Set<Integer> soundLargeChunks = ConcurrentHashMap.newKeySet();

    /** Makes one read. */
    public CheckedRanges(DataFile file, ByteSource source) {
        this.object = file.object();
        ByteSource tail = source.fetched(file.indexOffset(), file.length() - file.indexOffset());
        FileIndex index = FileIndex.read(file, tail);
        byte[] footer = FooterChecksum.read(file, index, tail);
        this.chunks = Stream.concat(
                        index.rowGroups().stream()
                                .flatMap(group -> group.chunks().stream())
                                .map(chunk -> new Checked(chunk.offset(), chunk.length(), chunk.checksum())),
                        Stream.of(new Checked(
                                file.footerOffset(), footer.length, ByteOutput.checksum(footer, 0, footer.length))))
                .toList();
    }

    /** Roughly the heap that it keeps alive. */
    public int retainedBytes() {
        return 200 * (chunks.size() + 1);
    }

    public byte[] read(ByteSource source, int offset, int length) {
        byte[] bytes = source.read(offset, length);
        for (Checked chunk : chunks) {
            int from = Math.max(chunk.offset(), offset);
            int to = Math.min(chunk.end(), offset + length);
            if (from >= to || (to - from < chunk.length() && soundLargeChunks.contains(chunk.offset()))) {
                continue;
            }
            var checksum = new CRC32C();
            add(checksum, source, chunk.offset(), from);
            checksum.update(bytes, from - offset, to - from);
            add(checksum, source, to, chunk.end());
            if ((int) checksum.getValue() != chunk.checksum()) {
                throw new CorruptDataException(
                                "A chunk of %s is damaged: its checksum does not match".formatted(object))
                        .in(object);
            }
            if (chunk.length() > PIECE_BYTES) {
                soundLargeChunks.add(chunk.offset());
            }
        }
        return bytes;
    }

    private static void add(CRC32C checksum, ByteSource source, int from, int to) {
        for (int at = from; at < to; at += PIECE_BYTES) {
            checksum.update(source.read(at, Math.min(PIECE_BYTES, to - at)));
        }
    }
}
