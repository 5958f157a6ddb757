package io.tidewater.executor.key;

import io.tidewater.base.Work;
import io.tidewater.executor.vector.Vector;
import java.util.List;

/** Numbers the distinct keys of some rows from 0, in the order of their first rows. A key may have any columns. */
final class RowNumbering {
    private final Vector[] keys;
    private final long[] hashes;

    /** One more than the first row of each key, or 0 at a free place. */
    private final int[] table;

    private final int[] numbers;
    private int count;

    RowNumbering(List<Vector> columns) {
        keys = columns.toArray(Vector[]::new);
        hashes = hashesOf(keys);
        table = new int[Integer.highestOneBit(Math.max(hashes.length, 1)) * 4];
        numbers = new int[hashes.length];
        for (int row = 0; row < numbers.length; row++) {
            int place = place(hashes[row], keys, row);
            if (table[place] == 0) {
                table[place] = row + 1;
                numbers[row] = count++;
            } else {
                numbers[row] = numbers[table[place] - 1];
            }
        }
    }

    int count() {
        return count;
    }

    /** For each of its own rows. */
    int[] numbers() {
        return numbers;
    }

    /** For other rows, with -1 for each key that it lacks. */
    int[] findAll(List<Vector> columns) {
        Vector[] sought = columns.toArray(Vector[]::new);
        long[] soughtHashes = hashesOf(sought);
        int[] found = new int[soughtHashes.length];
        for (int row = 0; row < found.length; row++) {
            int first = table[place(soughtHashes[row], sought, row)] - 1;
            found[row] = first < 0 ? -1 : numbers[first];
        }
        return found;
    }

    private static long[] hashesOf(Vector[] columns) {
        long[] hashes = new long[columns[0].size()];
        for (Vector column : columns) {
            Work.step(hashes.length);
            column.hashInto(hashes);
        }
        return hashes;
    }

    private int place(long hash, Vector[] columns, int row) {
        int mask = table.length - 1;
        int place = (int) hash & mask;
        for (int first; (first = table[place] - 1) >= 0 && !(hashes[first] == hash && same(first, columns, row)); ) {
            place = (place + 1) & mask;
        }
        return place;
    }

    private boolean same(int own, Vector[] columns, int row) {
        for (int i = 0; i < keys.length; i++) {
            if (!keys[i].same(own, columns[i], row)) {
                return false;
            }
        }
        return true;
    }
}
