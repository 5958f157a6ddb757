package io.tidewater.source.storage;

import java.util.Arrays;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;

/**
 * The highest prefixes that one table has stored. Ascending ones, even a little out of order, are thereby known to be
 * new, and RocksDB need not ask each of its files.
 */
final class Frontier {
    static final int PREFIXES = 1024;

    /** All stored prefixes above the floor. */
    private final NavigableSet<byte[]> highest = new TreeSet<>(Arrays::compareUnsigned);

    private byte[] floor;

    /** @param bound no stored key is greater */
    Frontier(byte[] bound) {
        floor = bound;
    }

    /** Takes note of a prefix that is about to be written, and returns whether it is certain to be new. */
    boolean add(byte[] prefix) {
        boolean isNew = Arrays.compareUnsigned(prefix, floor) > 0 && highest.add(prefix);
        if (highest.size() > PREFIXES) {
            floor = Objects.requireNonNull(highest.pollFirst());
        }
        return isNew;
    }
}
