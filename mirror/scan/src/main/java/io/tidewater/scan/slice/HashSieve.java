package io.tidewater.scan.slice;

import io.tidewater.table.vector.Bits;
import java.util.Arrays;
import java.util.BitSet;

/** A set of hashes that rules out nearly all others by one bit. */
final class HashSieve {
    private final int[] sorted;
    private final long[] bits;

    HashSieve(int[] hashes) {
        sorted = hashes.clone();
        Arrays.sort(sorted);
        bits = new long[hashes.length + 16];
        for (int hash : hashes) {
            Bits.set(bits, bitOf(hash, bits));
        }
    }

    /** Goes by the hash's high bits, which are the well-mixed ones. */
    static int bitOf(int hash, long[] words) {
        return (int) ((Integer.toUnsignedLong(hash) * Math.min(words.length, 1 << 24)) >>> 26);
    }

    /** Where the others have one of its own, ascending. */
    int[] placesIn(int[] others) {
        var places = new BitSet(0);
        for (int place = 0; place < others.length; place++) {
            if (Bits.get(bits, bitOf(others[place], bits)) && Arrays.binarySearch(sorted, others[place]) >= 0) {
                places.set(place);
            }
        }
        return toArray(places);
    }

    static int[] toArray(BitSet places) {
        int[] all = new int[places.cardinality()];
        for (int i = 0, place = -1; i < all.length; i++) {
            place = places.nextSetBit(place + 1);
            all[i] = place;
        }
        return all;
    }
}
