package io.tidewater.maintained;

import io.tidewater.table.vector.Bits;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Numbers a block's rows from 0, so that rows share a number just if they have the same stored values. */
final class Numbering {
    private static final long MIX = 0x9E3779B97F4A7C15L;
    private static final int FIRST_SLOTS = 64;

    final int[] ids;
    private int[] firstRows = new int[FIRST_SLOTS];
    private int count;

    // A hash table, while the numbers are being given: each slot has a number plus one.
    private int[] slots = new int[FIRST_SLOTS];
    private long[] hashes = new long[FIRST_SLOTS];
    private int nullId = -1;

    private Numbering(int rows) {
        ids = new int[rows];
    }

    static Numbering alike(int rows) {
        var numbering = new Numbering(rows);
        numbering.count = Math.min(rows, 1);
        return numbering;
    }

    static Numbering of(ColumnVector column) {
        var numbering = new Numbering(column.size());
        switch (column) {
            case LongVector longs -> numbering.number(longs.values(), longs.nulls());
            case BytesVector bytes -> numbering.number(bytes);
        }
        return numbering;
    }

    int count() {
        return count;
    }

    int firstRow(int id) {
        return firstRows[id];
    }

    /** Rows share a number if they do in both. */
    Numbering and(Numbering other) {
        if (count <= 1 || other.count <= 1) {
            return count <= 1 ? other : this;
        }
        long[] pairs = new long[ids.length];
        for (int row = 0; row < pairs.length; row++) {
            pairs[row] = (long) ids[row] * other.count + other.ids[row];
        }
        return of(LongVector.of(pairs));
    }

    /** @param merged for each number its new one, which are given in the order in which they first appear */
    Numbering mergedBy(int[] merged) {
        var result = new Numbering(ids.length);
        for (int id = 0; id < count; id++) {
            if (merged[id] == result.count) {
                result.add(firstRows[id], 0);
            }
        }
        for (int row = 0; row < ids.length; row++) {
            result.ids[row] = merged[ids[row]];
        }
        return result;
    }

    /** A long is its own hash. */
    private void number(long[] values, long @Nullable [] nulls) {
        for (int row = 0; row < values.length; row++) {
            if (nulls != null && Bits.get(nulls, row)) {
                ids[row] = nullId(row);
                continue;
            }
            long value = values[row];
            int slot = home(value);
            while (slots[slot] != 0 && hashes[slots[slot] - 1] != value) {
                slot = (slot + 1) & (slots.length - 1);
            }
            ids[row] = slots[slot] != 0 ? slots[slot] - 1 : put(slot, row, value);
        }
    }

    /** Each entry of a dictionary is looked at once. */
    private void number(BytesVector column) {
        int[] ofEntries = new int[column.entryCount()];
        for (int row = 0; row < ids.length; row++) {
            int entry = column.entry(row);
            if (column.isNull(row)) {
                ids[row] = nullId(row);
            } else if (ofEntries[entry] != 0) {
                ids[row] = ofEntries[entry] - 1;
            } else {
                long hash = KeyIndex.hash(column, row);
                int slot = home(hash);
                while (slots[slot] != 0
                        && (hashes[slots[slot] - 1] != hash
                                || !KeyIndex.sameBytes(column, row, column, firstRows[slots[slot] - 1]))) {
                    slot = (slot + 1) & (slots.length - 1);
                }
                ids[row] = slots[slot] != 0 ? slots[slot] - 1 : put(slot, row, hash);
                ofEntries[entry] = ids[row] + 1;
            }
        }
    }

    private int nullId(int row) {
        nullId = nullId < 0 ? add(row, 0) : nullId;
        return nullId;
    }

    private int home(long hash) {
        return (int) ((hash * MIX) >>> Long.numberOfLeadingZeros(slots.length - 1));
    }

    private int put(int slot, int row, long hash) {
        int id = add(row, hash);
        slots[slot] = id + 1;
        if (2 * count > slots.length) {
            slots = new int[4 * slots.length];
            for (int each = 0; each < count; each++) {
                int free = home(hashes[each]);
                while (slots[free] != 0) {
                    free = (free + 1) & (slots.length - 1);
                }
                slots[free] = each == nullId ? 0 : each + 1;
            }
        }
        return id;
    }

    private int add(int row, long hash) {
        if (count == firstRows.length) {
            firstRows = Arrays.copyOf(firstRows, 4 * count);
            hashes = Arrays.copyOf(hashes, 4 * count);
        }
        firstRows[count] = row;
        hashes[count] = hash;
        return count++;
    }
}
