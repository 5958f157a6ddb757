package io.tidewater.maintained;

import io.tidewater.dialect.value.Footprint;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Numbers the groups of one key. Only the keeper adds to it; readers get its array, to which it only ever appends. */
final class GroupNumbers {
    /** Up to so many are searched in turn, which spares most keys an index. */
    private static final int FEW = 8;

    private static final int INDEX_ENTRY_BYTES = 64;
    private static final int SHORT_TEXT = 12;
    private static final int WHOLE_NUMBER = SHORT_TEXT + 1;
    private static final long[] NONE = {};

    private @Nullable Object[] tuples = new Object[2];
    private int size;
    private long bytes;

    /**
     * Holds an integer, a time or a short Latin-1 text in the slot itself, where a map would miss the cache four times. A slot
     * is two longs: 96 bits of the value, 4 of its length, and 28 of its number plus one.
     */
    private long[] slots = NONE;

    private @Nullable Map<@Nullable Object, Integer> others;

    int number(@Nullable Object tuple) {
        int found = find(tuple, size);
        return found < size ? found : add(tuple);
    }

    private int find(@Nullable Object tuple, int ifNew) {
        if (size > FEW) {
            return index(tuple, ifNew);
        }
        for (int i = 0; i < size; i++) {
            if (Objects.equals(tuples[i], tuple)) {
                return i;
            }
        }
        return ifNew;
    }

    private int add(@Nullable Object tuple) {
        if (size == Entries.MAX_GROUPS) {
            throw new IllegalStateException("one key has too many groups");
        } else if (size == tuples.length) {
            tuples = Arrays.copyOf(tuples, 2 * size);
        }

        tuples[size++] = tuple;
        bytes += Footprint.of(tuple) + (size > FEW ? INDEX_ENTRY_BYTES : 0);
        if (size > FEW && 4 * size > slots.length) {
            slots = new long[8 * Integer.highestOneBit(size)];
            for (int i = 0; i < size; i++) {
                index(tuples[i], i);
            }
        }
        return size - 1;
    }

    /** The tuple's number, which is the one given if it had none. */
    private int index(@Nullable Object tuple, int ifNew) {
        if (tuple instanceof Long whole) {
            return index(whole, WHOLE_NUMBER, ifNew);
        } else if (tuple instanceof String text && text.length() <= SHORT_TEXT) {
            long low = 0;
            long high = 0;
            int seen = 0;
            for (int i = 0; i < text.length(); i++) {
                seen |= text.charAt(i);
                high = (high << Byte.SIZE) | (low >>> (Long.SIZE - Byte.SIZE));
                low = (low << Byte.SIZE) | text.charAt(i);
            }
            if (seen < 0x100) {
                return index(low, (high << 4) | text.length(), ifNew);
            }
        }
        others = others == null ? new HashMap<>() : others;
        return Objects.requireNonNullElse(others.putIfAbsent(tuple, ifNew), ifNew);
    }

    private int index(long low, long high, int ifNew) {
        int at = (int) ((((low ^ (low >>> 29)) + high * 31) * 0x9E3779B97F4A7C15L) >>> 32) & (slots.length - 2);
        for (; slots[at + 1] != 0; at = (at + 2) & (slots.length - 2)) {
            if (slots[at] == low && slots[at + 1] >>> 28 == high) {
                return (int) (slots[at + 1] & ((1 << 28) - 1)) - 1;
            }
        }
        slots[at] = low;
        slots[at + 1] = (high << 28) | (ifNew + 1);
        return ifNew;
    }

    @Nullable
    Object[] tuples() {
        return tuples;
    }

    int size() {
        return size;
    }

    long bytes() {
        return bytes;
    }
}
