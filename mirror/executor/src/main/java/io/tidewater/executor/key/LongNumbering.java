package io.tidewater.executor.key;

import java.util.Arrays;

/** Numbers distinct longs from 0, in the order in which they are added. */
final class LongNumbering {
    private static final long MULTIPLIER = 0x9e3779b97f4a7c15L;

    /** By their numbers. */
    private long[] keys;

    /** One more than the number of each key, or 0 at a free place. */
    private int[] table;

    private int count;

    LongNumbering(int expected) {
        keys = new long[Math.max(expected, 2)];
        table = tableFor(keys.length);
    }

    int count() {
        return count;
    }

    int[] addAll(long[] values, int size) {
        int[] found = new int[size];
        for (int row = 0; row < size; row++) {
            found[row] = row > 0 && values[row] == values[row - 1] ? found[row - 1] : add(values[row], size - row);
        }
        return found;
    }

    /** With -1 for each value that was never added. Children mostly lie in the order of their parents, and then need no hash. */
    int[] findAll(long[] values, int size) {
        int[] found = new int[size];
        int last = -1;
        for (int row = 0; row < size; row++) {
            long value = values[row];
            if (row == 0 || value != values[row - 1]) {
                last = last + 1 < count && keys[last + 1] == value ? last + 1 : table[place(value)] - 1;
            }
            found[row] = last;
        }
        return found;
    }

    /** @param left the most keys that may still come, with this one */
    private int add(long key, int left) {
        int place = place(key);
        if (table[place] == 0) {
            if (count == keys.length) {
                grow(count + Math.min(7 * count, left));
                place = place(key);
            }
            keys[count] = key;
            table[place] = ++count;
        }
        return table[place] - 1;
    }

    private int place(long key) {
        int mask = table.length - 1;
        long mixed = key * MULTIPLIER;
        int place = (int) (((mixed ^ (mixed >>> 32)) * MULTIPLIER) >>> 32) & mask;
        while (table[place] != 0 && keys[table[place] - 1] != key) {
            place = (place + 1) & mask;
        }
        return place;
    }

    private void grow(int room) {
        keys = Arrays.copyOf(keys, room);
        table = tableFor(room);
        for (int number = 0; number < count; number++) {
            table[place(keys[number])] = number + 1;
        }
    }

    private static int[] tableFor(int keys) {
        return new int[Integer.highestOneBit(keys) * 4];
    }
}
