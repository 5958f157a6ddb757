package io.tidewater.maintained;

import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import java.util.Arrays;
import java.util.List;

/** Finds rows by the stored values of their key columns, without making an object of any. */
final class KeyIndex {
    static final int ABSENT = -1;

    private final ColumnVector[] keys;
    private final int[] rowsPlusOne;

    private KeyIndex(List<ColumnVector> keys) {
        this.keys = keys.toArray(ColumnVector[]::new);
        rowsPlusOne = new int[Integer.highestOneBit(keys.getFirst().size() + 1) * 4];
    }

    /** Of the rows without a null. Of those with one key, it finds the last. */
    static KeyIndex of(List<ColumnVector> keys) {
        var index = new KeyIndex(keys);
        for (int row = 0; row < keys.getFirst().size(); row++) {
            if (!index.hasNull(keys, row)) {
                index.rowsPlusOne[index.slot(keys, row)] = row + 1;
            }
        }
        return index;
    }

    /** @param probes begins with columns like the keys */
    int find(List<ColumnVector> probes, int row) {
        return hasNull(probes, row) ? ABSENT : rowsPlusOne[slot(probes, row)] - 1;
    }

    private boolean hasNull(List<ColumnVector> probes, int row) {
        for (int i = 0; i < keys.length; i++) {
            if (probes.get(i).isNull(row)) {
                return true;
            }
        }
        return false;
    }

    /** Keys that follow each other lie side by side in runs of sixteen, which is one line of the processor's cache. */
    private int slot(List<ColumnVector> probes, int row) {
        long hash = 0;
        for (int i = 0; i < keys.length; i++) {
            ColumnVector column = probes.get(i);
            hash = hash * 0x9E3779B97F4A7C15L
                    + (column instanceof LongVector longs ? longs.get(row) : hash((BytesVector) column, row));
        }
        int slot = (int) ((((hash >>> 4) * 0x9E3779B97F4A7C15L) >>> 32 << 4) | (hash & 15)) & (rowsPlusOne.length - 1);
        while (rowsPlusOne[slot] != 0 && !matches(rowsPlusOne[slot] - 1, probes, row)) {
            // Being odd, the step reaches every slot.
            slot = (slot + 17) & (rowsPlusOne.length - 1);
        }
        return slot;
    }

    static long hash(BytesVector column, int row) {
        byte[] data = column.data();
        long hash = 0;
        for (int at = column.start(row), end = column.end(row); at < end; at++) {
            hash = hash * 257 + data[at];
        }
        return hash;
    }

    private boolean matches(int own, List<ColumnVector> probes, int row) {
        for (int i = 0; i < keys.length; i++) {
            if (keys[i] instanceof LongVector longs
                    ? longs.get(own) != ((LongVector) probes.get(i)).get(row)
                    : !sameBytes((BytesVector) keys[i], own, (BytesVector) probes.get(i), row)) {
                return false;
            }
        }
        return true;
    }

    static boolean sameBytes(BytesVector left, int first, BytesVector right, int second) {
        return Arrays.equals(
                left.data(), left.start(first), left.end(first), right.data(), right.start(second), right.end(second));
    }
}
