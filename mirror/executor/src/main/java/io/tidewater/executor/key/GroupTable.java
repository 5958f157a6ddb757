package io.tidewater.executor.key;

import io.tidewater.executor.vector.Appender;
import io.tidewater.executor.vector.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Numbers the groups of batch after batch, and keeps copies of their keys. */
public final class GroupTable {
    private final List<Appender> keys = new ArrayList<>();
    private long[] hashes = {};

    /** One more than the number of a group, or 0 at a free place. */
    private int[] places = {};

    private int count;

    /** The number of each of these rows, no two of which have the same keys. */
    public int[] add(List<Vector> distinct, int size) {
        for (int i = keys.size(); i < distinct.size(); i++) {
            keys.add(Appender.of(distinct.get(i).representation(), size));
        }
        reserve(count + size);
        long[] given = new long[size];
        distinct.forEach(key -> key.hashInto(given));
        Vector[] known = keys().toArray(Vector[]::new);
        Vector[] others = distinct.toArray(Vector[]::new);
        int before = count;
        int mask = places.length - 1;
        int[] numbers = new int[size];
        for (int row = 0; row < size; row++) {
            int place = (int) given[row] & mask;
            int group;
            while ((group = places[place] - 1) >= 0
                    && !(hashes[group] == given[row] && group < before && same(known, group, others, row))) {
                place = (place + 1) & mask;
            }
            if (group < 0) {
                group = count++;
                places[place] = count;
                hashes[group] = given[row];
                for (int i = 0; i < others.length; i++) {
                    keys.get(i).add(others[i], row);
                }
            }
            numbers[row] = group;
        }
        return numbers;
    }

    private static boolean same(Vector[] some, int row, Vector[] others, int otherRow) {
        for (int i = 0; i < some.length; i++) {
            if (!some[i].same(row, others[i], otherRow)) {
                return false;
            }
        }
        return true;
    }

    private void reserve(int groups) {
        if (groups > hashes.length) {
            hashes = Arrays.copyOf(hashes, 2 * Integer.highestOneBit(groups));
            places = new int[2 * hashes.length];
            for (int group = 0, mask = places.length - 1; group < count; group++) {
                int place = (int) hashes[group] & mask;
                while (places[place] != 0) {
                    place = (place + 1) & mask;
                }
                places[place] = group + 1;
            }
        }
    }

    public int count() {
        return count;
    }

    /** With a row for each group. */
    public List<Vector> keys() {
        return keys.stream().map(Appender::vector).toList();
    }

    public long retainedBytes() {
        return 2L * Long.BYTES * hashes.length
                + keys.stream().mapToLong(Appender::retainedBytes).sum();
    }
}
