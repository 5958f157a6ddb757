package io.tidewater.executor.vector;

import java.util.Arrays;

/** Arrays of row numbers. */
public final class Selections {
    private Selections() {}

    public static int[] all(int size) {
        return range(0, size);
    }

    public static int[] range(int from, int to) {
        int[] rows = new int[to - from];
        for (int i = 0; i < rows.length; i++) {
            rows[i] = from + i;
        }
        return rows;
    }

    /** The elements of {@code first} at the places that {@code then} lists. */
    public static int[] compose(int[] first, int[] then) {
        int[] rows = new int[then.length];
        for (int i = 0; i < rows.length; i++) {
            rows[i] = first[then[i]];
        }
        return rows;
    }

    /** The first so many, without a copy if those are all. */
    public static int[] first(int[] rows, int count) {
        return count == rows.length ? rows : Arrays.copyOf(rows, count);
    }

    /** The rows in which a boolean is true. */
    public static int[] whereTrue(Vector booleans) {
        long[] values = ((LongValues) booleans).values();
        int[] rows = new int[booleans.size];
        int count = 0;
        for (int row = 0; row < rows.length; row++) {
            rows[count] = row;
            count += booleans.isNull(row) ? 0 : (int) values[row];
        }
        return first(rows, count);
    }
}
