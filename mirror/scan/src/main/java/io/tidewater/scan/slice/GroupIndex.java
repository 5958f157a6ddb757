package io.tidewater.scan.slice;

import io.tidewater.table.schema.Column;
import io.tidewater.table.vector.Bits;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Says which of a growing list of row groups may hold a value of one column. It is a hash table whose chains run from the newest
 * group to the oldest, so a search among the newest few ends at once. One thread adds while any number search.
 */
final class GroupIndex {
    private static final VarHandle HEADS = MethodHandles.arrayElementVarHandle(long[].class);
    private static final int LEAST_CAPACITY = 64;
    private static final int ENTRY_BYTES = 2 * Integer.BYTES + 2 * Long.BYTES + 2;

    private final Column column;
    /** A link has a group's number plus one in its high half, and an entry's in the low. Zero ends a chain. */
    private final long[] heads;

    private final long[] links;
    private final int[] hashes;
    /** Two bytes for each entry, which the processor's cache can hold. Most searches end here. */
    private final long[] sieve;
    /** The adding thread's own: where each group's entries end. */
    private final List<Integer> ends = new ArrayList<>();

    private int size;

    private GroupIndex(Column column, int entries) {
        this.column = column;
        int capacity = capacityFor(entries);
        heads = new long[capacity];
        links = new long[capacity];
        hashes = new int[capacity];
        sieve = new long[capacity / 4];
    }

    static GroupIndex empty(Column column) {
        return new GroupIndex(column, 0);
    }

    private static int capacityFor(int entries) {
        return LEAST_CAPACITY + entries + entries / 2;
    }

    /** The most that so many entries take. */
    static long bytesFor(long entries) {
        return ENTRY_BYTES * (entries + entries / 2);
    }

    Column column() {
        return column;
    }

    long retainedBytes() {
        return (Integer.BYTES + 2L * Long.BYTES + 2) * hashes.length;
    }

    /** Adds groups, each as its values' hashes. The result may be this very index, which still answers rightly for the earlier groups. */
    GroupIndex plus(List<int[]> groups) {
        int added = 0;
        for (int[] group : groups) {
            added += group.length;
        }
        GroupIndex index = size + added <= hashes.length ? this : copy(0, added);
        for (int[] group : groups) {
            index.add(group, 0, group.length);
        }
        return index;
    }

    /** Without its first groups, and with the others counted from zero. */
    GroupIndex from(int firstGroup) {
        return firstGroup == 0 ? this : copy(firstGroup, 0);
    }

    private GroupIndex copy(int firstGroup, int room) {
        int from = firstGroup == 0 ? 0 : ends.get(firstGroup - 1);
        var copy = new GroupIndex(column, size - from + room);
        for (int end : ends.subList(firstGroup, ends.size())) {
            copy.add(hashes, from, end);
            from = end;
        }
        return copy;
    }

    private void add(int[] source, int from, int to) {
        long group = (ends.size() + 1L) << Integer.SIZE;
        for (int i = from; i < to; i++) {
            int bucket = bucket(source[i]);
            long link = heads[bucket];
            while (link >= group && hashes[(int) link] != source[i]) {
                link = links[(int) link];
            }
            if (link < group) {
                hashes[size] = source[i];
                Bits.set(sieve, HashSieve.bitOf(source[i], sieve));
                links[size] = heads[bucket];
                HEADS.setRelease(heads, bucket, group | size++);
            }
        }
        ends.add(size);
    }

    /** Marks those groups from {@code firstGroup} up to {@code endGroup} that may hold a value, and gives the places of such values. */
    int[] search(int[] sought, int firstGroup, int endGroup, BitSet groups) {
        long oldest = (firstGroup + 1L) << Integer.SIZE;
        var places = new BitSet(0);
        for (int place = 0; place < sought.length; place++) {
            int hash = sought[place];
            if (!Bits.get(sieve, HashSieve.bitOf(hash, sieve))) {
                continue;
            }
            for (long link = (long) HEADS.getAcquire(heads, bucket(hash)); link >= oldest; link = links[(int) link]) {
                int group = (int) (link >>> Integer.SIZE) - 1;
                if (hashes[(int) link] == hash && group < endGroup) {
                    places.set(place);
                    groups.set(group);
                }
            }
        }
        return HashSieve.toArray(places);
    }

    private int bucket(int hash) {
        return (int) ((Integer.toUnsignedLong(hash) * heads.length) >>> Integer.SIZE);
    }
}
