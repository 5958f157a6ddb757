package io.tidewater.executor.vector;

import io.tidewater.table.vector.Bits;
import io.tidewater.table.vector.BulkLoops;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Arrays of row numbers. */
public final class Selections {
    private static final int[] NONE = {};

    private Selections() {}

    public static int[] all(int size) {
        return range(0, size);
    }

    public static int[] range(int from, int to) {
        int[] rows = Arena.ints(to - from);
        for (int i = 0; i < rows.length; i++) {
            rows[i] = from + i;
        }
        return rows;
    }

    /** The elements of {@code first} at the places that {@code then} lists. */
    public static int[] compose(int[] first, int[] then) {
        int[] rows = Arena.ints(then.length);
        for (int i = 0; i < rows.length; i++) {
            rows[i] = first[then[i]];
        }
        return rows;
    }

    /** The same for the first so many places, in an array that may be longer. */
    public static int[] compose(int[] first, int[] then, int count) {
        int[] rows = Arena.atLeastInts(count);
        for (int i = 0; i < count; i++) {
            rows[i] = first[then[i]];
        }
        return rows;
    }

    /** The first so many, without a copy if those are all. */
    public static int[] first(int[] rows, int count) {
        if (count == rows.length) {
            return rows;
        }
        int[] copy = Arena.ints(count);
        System.arraycopy(rows, 0, copy, 0, count);
        return copy;
    }

    /** Turns a number for each stretch, given by its first row, into one for each of so many rows. */
    public static void spread(int[] numbers, int[] starts, int size) {
        for (int i = starts.length - 1, end = size; i >= 0; end = starts[i--]) {
            Arrays.fill(numbers, starts[i], end, numbers[i]);
        }
    }

    public static int[] none() {
        return NONE;
    }

    /** The rows below {@code size} that are not among these, which ascend. */
    public static int[] others(int[] rows, int size) {
        if (rows.length == size) {
            return NONE;
        }
        int[] taken = Arena.atLeastZeroInts(size);
        for (int row : rows) {
            taken[row] = 1;
        }
        int[] others = Arena.ints(size - rows.length);
        for (int row = 0, count = 0; count < others.length; row++) {
            others[count] = row;
            count += 1 - taken[row];
        }
        return others;
    }

    /** Those of the rows whose bit is clear. */
    public static int[] without(int[] rows, long @Nullable [] bits) {
        if (bits == null) {
            return rows;
        }
        int[] kept = Arena.atLeastInts(rows.length);
        int count = 0;
        for (int row : rows) {
            kept[count] = row;
            count += (int) (~bits[row >>> 6] >>> row) & 1;
        }
        return first(kept, count);
    }

    public static int[] whereTrue(Vector booleans) {
        return whereTrue(booleans, booleans.size);
    }

    public static int[] whereTrue(Vector booleans, int size) {
        return where(true, booleans, size);
    }

    /** @param booleans one for each of so many rows, or one for all */
    public static int[] where(boolean wanted, Vector booleans, int size) {
        long[] values = ((LongValues) booleans).values();
        int unwanted = wanted ? 0 : 1;
        if (booleans.size == 1) {
            return booleans.isNull(0) || values[0] == unwanted ? NONE : all(size);
        }
        return without(whereWithin(values, size, 1 - unwanted, 1 - unwanted), booleans.nulls);
    }

    /** The rows whose long lies in a range, which may wrap around. */
    public static int[] whereWithin(long[] values, int size, long first, long last) {
        int[] rows = Arena.atLeastInts(size);
        int count = 0;
        for (int row = 0; row < size; row += Long.SIZE) {
            long bits = BulkLoops.best().within(values, row, Math.min(Long.SIZE, size - row), first, last - first);
            count = BulkLoops.best().rowsOf(bits, row, rows, count);
        }
        return first(rows, count);
    }

    public static int[] where(IntPredicate test, int size) {
        int[] rows = Arena.atLeastInts(size);
        int count = 0;
        for (int row = 0; row < size; row++) {
            rows[count] = row;
            count += test.test(row) ? 1 : 0;
        }
        return first(rows, count);
    }

    /** @param values one for each of so many rows, or one for all */
    public static int[] whereNull(Vector values, int size) {
        long[] nulls = values.nulls;
        if (nulls == null || values.size == 1) {
            return values.isNull(0) ? all(size) : NONE;
        }
        int[] rows = Arena.ints(Bits.count(nulls));
        int count = 0;
        for (int row = Bits.nextSet(nulls, 0, size); row < size; row = Bits.nextSet(nulls, row + 1, size)) {
            rows[count++] = row;
        }
        return first(rows, count);
    }

    /** Booleans that are true in these rows and false in the others, unless they are null. */
    public static LongValues truths(int[] rows, int size, long @Nullable [] nulls) {
        long[] values = Arena.zeroLongs(size);
        for (int row : rows) {
            values[row] = 1;
        }
        return new LongValues(Representation.BOOLEAN, size, values, nulls);
    }
}
