package io.tidewater.table.parquet;

import io.tidewater.table.schema.Column;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.RowPicks;
import java.util.Arrays;

/** Collects one column of a row group as Parquet holds it: the values end to end, and the NULL rows apart. It serves group after group. */
abstract sealed class ChunkBuffer permits LongChunkBuffer, BytesChunkBuffer {
    /** How many values it holds. */
    int count;

    private int[] nullRows = {};
    private int nullCount;

    final void addNull() {
        if (nullCount == nullRows.length) {
            nullRows = Arrays.copyOf(nullRows, grown(nullCount));
        }
        nullRows[nullCount] = rows();
        nullCount++;
    }

    /** Adds one column of the picks {@code [from, to)}. */
    abstract void add(RowPicks picks, int column, int from, int to);

    /** The values, valid until the buffer changes. */
    abstract ColumnVector values();

    /** There must be at least one value. */
    abstract EncodedValues encode(Column column);

    final int rows() {
        return count + nullCount;
    }

    final int nullCount() {
        return nullCount;
    }

    /** Parquet's definition levels: 0 for a NULL row, and 1 for any other. */
    final int[] levels() {
        int[] levels = new int[rows()];
        Arrays.fill(levels, 1);
        for (int i = 0; i < nullCount; i++) {
            levels[nullRows[i]] = 0;
        }
        return levels;
    }

    void clear() {
        count = 0;
        nullCount = 0;
    }

    /** A power of two above the size, so that a full row group fits its arrays exactly. */
    static int grown(int size) {
        return Math.max(16, 2 * Integer.highestOneBit(size));
    }
}
