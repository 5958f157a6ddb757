package io.tidewater.executor.key;

/** Numbers distinct longs from 0, in the order in which they are added. */
final class LongNumbering {
    private static final long MULTIPLIER = 0x9e3779b97f4a7c15L;

    private long[] keys;
    /** One more than the number of each key, or 0 at a free place. */
    private int[] numbers;

    private int count;

    LongNumbering(int expected) {
        keys = new long[Integer.highestOneBit(Math.max(expected, 2)) * 4];
        numbers = new int[keys.length];
    }

    int count() {
        return count;
    }

    int[] addAll(long[] values, int size) {
        int[] found = new int[size];
        for (int row = 0; row < size; row++) {
            found[row] = row > 0 && values[row] == values[row - 1] ? found[row - 1] : add(values[row]);
        }
        return found;
    }

    /** With -1 for each value that was never added. */
    int[] findAll(long[] values, int size) {
        int[] found = new int[size];
        for (int row = 0; row < size; row++) {
            found[row] = row > 0 && values[row] == values[row - 1] ? found[row - 1] : numbers[place(values[row])] - 1;
        }
        return found;
    }

    private int add(long key) {
        int place = place(key);
        if (numbers[place] != 0) {
            return numbers[place] - 1;
        }
        keys[place] = key;
        numbers[place] = ++count;
        if (2 * count > keys.length) {
            grow();
        }
        return count - 1;
    }

    private int place(long key) {
        int mask = keys.length - 1;
        long mixed = key * MULTIPLIER;
        int place = (int) (((mixed ^ (mixed >>> 32)) * MULTIPLIER) >>> 32) & mask;
        while (numbers[place] != 0 && keys[place] != key) {
            place = (place + 1) & mask;
        }
        return place;
    }

    private void grow() {
        long[] oldKeys = keys;
        int[] oldNumbers = numbers;
        keys = new long[4 * oldKeys.length];
        numbers = new int[keys.length];
        for (int old = 0; old < oldKeys.length; old++) {
            if (oldNumbers[old] != 0) {
                int place = place(oldKeys[old]);
                keys[place] = oldKeys[old];
                numbers[place] = oldNumbers[old];
            }
        }
    }
}
