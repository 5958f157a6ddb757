package io.tidewater.table.parquet;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** The bytes of a file from {@code from} up to {@code to}. */
public record ByteRange(int from, int to) {
    /** Fetching this much that is not needed costs less than another request. */
    public static final int CHEAP_GAP_BYTES = 32 << 10;

    public int length() {
        return to - from;
    }

    public boolean holds(int offset, int length) {
        return from <= offset && offset + length <= to;
    }

    /** Ascending ranges that hold the chunks, each of them whole. Neighbours share one unless it would pass {@code maxBytes}. */
    public static List<ByteRange> covering(Collection<ColumnChunk> chunks, int maxGapBytes, int maxBytes) {
        return covering(
                chunks.stream().map(chunk -> new ByteRange(chunk.offset(), chunk.end())), maxGapBytes, maxBytes);
    }

    /** The same for pieces that are equal or do not overlap. */
    public static List<ByteRange> covering(Stream<ByteRange> pieces, int maxGapBytes, int maxBytes) {
        List<ByteRange> ranges = new ArrayList<>();
        for (ByteRange piece : pieces.sorted(Comparator.comparingInt(ByteRange::from))
                .distinct()
                .toList()) {
            boolean joins = !ranges.isEmpty()
                    && piece.from - ranges.getLast().to <= maxGapBytes
                    && piece.to - ranges.getLast().from <= maxBytes;
            ranges.add(new ByteRange(joins ? ranges.removeLast().from : piece.from, piece.to));
        }
        return ranges;
    }
}
