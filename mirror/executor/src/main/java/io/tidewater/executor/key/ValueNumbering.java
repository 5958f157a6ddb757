package io.tidewater.executor.key;

import io.tidewater.executor.vector.Appender;
import io.tidewater.executor.vector.Arena;
import io.tidewater.executor.vector.Representation;
import io.tidewater.executor.vector.Selections;
import io.tidewater.executor.vector.Vector;
import java.util.Arrays;

/** Numbers values that are neither longs nor bytes, by their hashes. */
final class ValueNumbering implements ColumnNumbering {
    private static final int FIRST_ROOM = 16;

    private final Appender copies;
    private Vector known;
    private long[] hashes = new long[FIRST_ROOM];

    /** One more than the number of each value, or 0 at a free place. */
    private int[] places = new int[Density.hashPlaces(FIRST_ROOM)];

    ValueNumbering(Representation representation) {
        copies = Appender.of(representation, FIRST_ROOM);
        known = copies.vector();
    }

    @Override
    public void add(Vector values, int[] numbers) {
        long[] given = hashesOf(values);
        for (int row = 0; row < values.size(); row++) {
            if (count() == hashes.length) {
                grow();
            }
            int place = placeOf(given[row], values, row);
            if (places[place] == 0) {
                hashes[count()] = given[row];
                copies.add(values, row);
                known = copies.vector();
                places[place] = count();
            }
            numbers[row] = places[place] - 1;
        }
    }

    @Override
    public Finder finder() {
        return (values, numbers) -> {
            long[] given = hashesOf(values);
            for (int row = 0; row < values.size(); row++) {
                numbers[row] = places[placeOf(given[row], values, row)] - 1;
            }
        };
    }

    private static long[] hashesOf(Vector values) {
        long[] given = Arena.zeroLongs(values.size());
        values.hashInto(given);
        return given;
    }

    private int placeOf(long hash, Vector values, int row) {
        int mask = places.length - 1;
        int place = (int) hash & mask;
        for (int number;
                (number = places[place] - 1) >= 0 && !(hashes[number] == hash && known.same(number, values, row)); ) {
            place = (place + 1) & mask;
        }
        return place;
    }

    private void grow() {
        hashes = Arrays.copyOf(hashes, 2 * hashes.length);
        places = new int[Density.hashPlaces(hashes.length)];
        for (int number = 0, mask = places.length - 1; number < count(); number++) {
            int place = (int) hashes[number] & mask;
            while (places[place] != 0) {
                place = (place + 1) & mask;
            }
            places[place] = number + 1;
        }
    }

    @Override
    public int count() {
        return copies.size();
    }

    @Override
    public int numberOfNull() {
        int[] rows = Selections.whereNull(known, count());
        return rows.length == 0 ? -1 : rows[0];
    }

    @Override
    public Vector values() {
        return known;
    }

    @Override
    public long retainedBytes() {
        return 2L * Long.BYTES * hashes.length + copies.retainedBytes();
    }
}
