package io.tidewater.apply.indexes;

import com.google.common.primitives.Longs;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.RowBlock;
import java.util.stream.IntStream;

/** What the passes over an index's entries share. */
final class Entries {
    /** A file with a longer entry is left out of the index. */
    private static final int MOST_BYTES = 256 << 10;

    private Entries() {}

    static boolean anyIsTooLong(RowBlock entries) {
        long[] bytes = new long[entries.size()];
        for (ColumnVector column : entries.columns()) {
            if (column instanceof BytesVector strings) {
                for (int row = 0; row < bytes.length; row++) {
                    bytes[row] += strings.length(row);
                }
            }
        }
        return bytes.length > 0 && Longs.max(bytes) > MOST_BYTES;
    }

    /** The heap that they take without dictionaries. */
    static long flatBytes(RowBlock entries) {
        return entries.columns().stream()
                .mapToLong(column -> (long) Long.BYTES * column.size()
                        + (column instanceof BytesVector strings ? strings.valueBytes(0, strings.size()) : 0))
                .sum();
    }

    /** Each row that is not NULL counts, even if it shares its value. */
    static long stringBytes(ColumnVector column) {
        if (!(column instanceof BytesVector strings)) {
            return 0;
        }
        return strings.nulls() == null
                ? strings.valueBytes(0, strings.size())
                : IntStream.range(0, strings.size())
                        .filter(row -> !strings.isNull(row))
                        .mapToLong(strings::length)
                        .sum();
    }

    /** Builds run on the virtual threads that the committer's requests need too, and nothing preempts those. */
    @SuppressWarnings("ThreadPriorityCheck")
    static void letOthersRun() {
        Thread.yield();
    }
}
