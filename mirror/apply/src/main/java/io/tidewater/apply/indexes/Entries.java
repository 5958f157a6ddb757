package io.tidewater.apply.indexes;

import com.google.common.collect.AbstractIterator;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.RowBlock;
import java.util.Iterator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The size of an index's entries, with every string written out. */
final class Entries {
    /** A file with a longer entry is left out of the index. */
    static final int MOST_BYTES = 256 << 10;

    private Entries() {}

    static long bytes(RowBlock entries, int from, int to) {
        return (long) Long.BYTES * entries.columns().size() * (to - from) + stringBytes(entries, from, to);
    }

    static long stringBytes(RowBlock entries, int from, int to) {
        long total = 0;
        for (ColumnVector column : entries.columns()) {
            total += column instanceof BytesVector strings ? strings.valueBytes(from, to) : 0;
        }
        return total;
    }

    static long bytes(RowBlock entries) {
        return bytes(entries, 0, entries.size());
    }

    static boolean anyIsTooLong(RowBlock entries) {
        return IntStream.range(0, entries.size()).anyMatch(row -> stringBytes(entries, row, row + 1) > MOST_BYTES);
    }

    /** Slices within both limits, or of one entry. */
    static Iterator<RowBlock> sliced(RowBlock entries, int mostRows, long mostBytes) {
        return new AbstractIterator<>() {
            private int from;

            @Override
            protected @Nullable RowBlock computeNext() {
                int start = from;
                int rows = Math.min(mostRows, entries.size() - start);
                while (rows > 1 && bytes(entries, start, start + rows) > mostBytes) {
                    rows /= 2;
                }
                from += rows;
                return rows == 0 ? endOfData() : entries.slice(start, from);
            }
        };
    }
}
