package io.tidewater.table.parquet;

import io.tidewater.table.schema.Column;
import io.tidewater.table.vector.Bits;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.RowPicks;
import java.util.Arrays;

/** Collects one column of a row group as Parquet holds it: the values end to end, and the NULL rows apart. It serves group after group. */
abstract sealed class ChunkBuffer permits LongChunkBuffer, BytesChunkBuffer {
    /** How many values it holds. */
    int count;

    private int[] nullRows = {};
    private int nullCount;

    static ChunkBuffer of(Column column) {
        return column.type().isLong() ? new LongChunkBuffer() : new BytesChunkBuffer();
    }

    final void addNull() {
        if (nullCount == nullRows.length) {
            nullRows = Arrays.copyOf(nullRows, grown(nullCount));
        }
        nullRows[nullCount] = rows();
        nullCount++;
    }

    /** Adds one column of some {@link RowPicks#stretches}. */
    final void add(RowPicks picks, int column, int[] stretches) {
        ColumnVector[] vectors = picks.vectors(column);
        expect(vectors.length, stretches[stretches.length - 1] - stretches[0]);
        for (int i = 0; i + 1 < stretches.length; i++) {
            int block = picks.blockOf()[stretches[i]];
            int row = picks.rowOf()[stretches[i]];
            int end = row + stretches[i + 1] - stretches[i];
            long[] nulls = vectors[block].nulls();
            while (row < end) {
                int nextNull = nulls == null ? end : Bits.nextSet(nulls, row, end);
                addValues(block, vectors[block], row, nextNull);
                if (nextNull < end) {
                    addNull();
                }
                row = nextNull + 1;
            }
        }
    }

    /** Up to that many values are about to come from that many blocks, numbered anew. */
    void expect(int blocks, int values) {}

    /** None of the rows {@code [from, to)} is NULL. */
    abstract void addValues(int block, ColumnVector vector, int from, int to);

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
