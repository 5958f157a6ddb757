package io.tidewater.executor.key;

import io.tidewater.executor.vector.ByteValues;
import io.tidewater.executor.vector.LongValues;
import io.tidewater.executor.vector.Vector;
import java.util.List;
import java.util.Objects;

/**
 * A small number for each row, which two rows share only if their keys are not distinct.
 *
 * @param bound above all the codes, and at most a few times the number of rows
 */
@SuppressWarnings("ArrayRecordComponent") // For speed.
record KeyCodes(int[] codes, int bound) {
    /** A table of distinct keys starts with room for so many. */
    private static final int EXPECTED_KEYS = 1024;

    static KeyCodes of(Vector key) {
        return switch (key) {
            case LongValues longs -> ofLongs(longs);
            case ByteValues bytes
            when bytes.codes() != null && isDense(bytes.entryCount(), bytes.size() / 4) -> byEntries(bytes);
            default -> byHashes(key);
        };
    }

    /** Whether a table with so many places costs no more than a few passes over the rows. */
    static boolean isDense(long places, int rows) {
        return places >= 0 && places <= 4L * rows;
    }

    /** Whether they may well be those of a table's key, on which further keys only depend. */
    boolean areMany() {
        return bound >= EXPECTED_KEYS;
    }

    /** For each row, the last one before it with the same code, or -1. */
    int[] earlierRows() {
        int[] afterLast = new int[bound];
        int[] earlier = new int[codes.length];
        for (int row = 0; row < codes.length; row++) {
            earlier[row] = afterLast[codes[row]] - 1;
            afterLast[codes[row]] = row + 1;
        }
        return earlier;
    }

    /** For both keys together. It overwrites its own codes. */
    KeyCodes and(KeyCodes other) {
        long product = (long) bound * other.bound;
        if (isDense(product, codes.length)) {
            for (int row = 0; row < codes.length; row++) {
                codes[row] = codes[row] * other.bound + other.codes[row];
            }
            return new KeyCodes(codes, (int) product);
        }
        long[] pairs = new long[codes.length];
        for (int row = 0; row < codes.length; row++) {
            pairs[row] = (long) codes[row] * other.bound + other.codes[row];
        }
        return numbered(pairs, pairs.length);
    }

    private static KeyCodes ofLongs(LongValues key) {
        int size = key.size();
        long[] values = RowOrder.ranks(key);
        long least = Long.MAX_VALUE;
        long greatest = Long.MIN_VALUE;
        for (int row = 0; row < size; row++) {
            least = Math.min(least, values[row]);
            greatest = Math.max(greatest, values[row]);
        }
        if (!isDense(greatest - least, size)) {
            return numbered(values, size).withNullsOf(key);
        }
        int[] codes = new int[size];
        for (int row = 0; row < size; row++) {
            codes[row] = (int) (values[row] - least);
        }
        return new KeyCodes(codes, (int) (greatest - least) + 1).withNullsOf(key);
    }

    private static KeyCodes numbered(long[] values, int size) {
        var numbering = new LongNumbering(Math.min(size, EXPECTED_KEYS));
        return new KeyCodes(numbering.addAll(values, size), numbering.count());
    }

    private KeyCodes withNullsOf(Vector key) {
        if (key.nulls() == null) {
            return this;
        }
        for (int row = 0; row < codes.length; row++) {
            if (key.isNull(row)) {
                codes[row] = bound;
            }
        }
        return new KeyCodes(codes, bound + 1);
    }

    private static KeyCodes byEntries(ByteValues key) {
        int entries = key.entryCount();
        KeyCodes ofEntries =
                byHashes(new ByteValues(key.representation(), entries, key.data(), key.offsets(), entries, null, null));
        int[] entryOfRow = Objects.requireNonNull(key.codes());
        int[] codes = new int[key.size()];
        for (int row = 0; row < codes.length; row++) {
            codes[row] = ofEntries.codes[entryOfRow[row]];
        }
        return new KeyCodes(codes, ofEntries.bound).withNullsOf(key);
    }

    private static KeyCodes byHashes(Vector key) {
        var numbering = new RowNumbering(List.of(key));
        return new KeyCodes(numbering.numbers(), numbering.count());
    }
}
