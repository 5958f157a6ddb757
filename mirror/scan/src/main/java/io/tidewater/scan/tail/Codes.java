package io.tidewater.scan.tail;

import io.tidewater.table.codec.Words;
import io.tidewater.table.vector.BulkLoops;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;

/** The {@linkplain io.tidewater.table.state.Labels#code codes} of single rows, by which a tail is searched. */
public final class Codes {
    /** Stands for NULL. Values may have it too. */
    public static final long OF_NULL = Long.MIN_VALUE;

    private Codes() {}

    /** For a row that is not NULL. */
    public static long of(ColumnVector vector, int row) {
        return vector instanceof BytesVector strings
                ? Words.hash(strings.data(), strings.start(row), strings.end(row))
                : ((LongVector) vector).values()[row];
    }

    /** Whether two rows that are not NULL have the same value. */
    public static boolean equal(ColumnVector vector, int row, int other) {
        if (vector instanceof BytesVector strings) {
            return strings.entry(row) == strings.entry(other)
                    || (strings.length(row) == strings.length(other)
                            && Words.equal(
                                    strings.data(),
                                    strings.start(row),
                                    strings.data(),
                                    strings.start(other),
                                    strings.length(row)));
        }
        long[] numbers = ((LongVector) vector).values();
        return numbers[row] == numbers[other];
    }

    /**
     * Divides the first so many rows into stretches of one value or of NULL, and returns their number.
     *
     * @param starts gets the first row of each, and then the number of rows
     * @param codes gets the code of each, which means nothing for NULL
     */
    public static int findStretches(ColumnVector vector, int count, int[] starts, long[] codes) {
        int stretches = 1;
        starts[0] = 0;
        if (vector instanceof LongVector(long[] values, long[] nulls) && nulls == null) {
            for (int row = 1; row < count; row += Long.SIZE) {
                long firsts = BulkLoops.best().breaks(values, row, Math.min(Long.SIZE, count - row), 0);
                stretches = BulkLoops.best().rowsOf(firsts, row, starts, stretches);
            }
        } else {
            for (int row = 1; row < count; row++) {
                starts[stretches] = row;
                stretches += vector.isNull(row) == vector.isNull(row - 1) && equal(vector, row, row - 1) ? 0 : 1;
            }
        }
        starts[stretches] = count;
        for (int i = 0; i < stretches; i++) {
            codes[i] = of(vector, starts[i]);
        }
        return stretches;
    }

    /** The hash of a code, and so of a key's first column. */
    static long hash(long code) {
        long spread = code * 0x9E3779B97F4A7C15L;
        return spread ^ spread >>> 29;
    }

    static long hashOfKey(ColumnVector[] key, int row) {
        long hash = hash(of(key[0], row));
        for (int i = 1; i < key.length; i++) {
            hash = Words.mix(hash + of(key[i], row));
        }
        return hash;
    }
}
