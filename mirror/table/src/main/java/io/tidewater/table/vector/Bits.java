package io.tidewater.table.vector;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Bit sets held as bare words, the form in which scan loops read them. */
public final class Bits {
    private Bits() {}

    public static long[] allocate(int size) {
        return new long[wordsFor(size)];
    }

    public static long[] allSet(int size) {
        long[] words = allocate(size);
        Arrays.fill(words, -1L);
        if (size % Long.SIZE != 0) {
            words[words.length - 1] = (1L << size) - 1;
        }
        return words;
    }

    public static boolean get(long[] words, int bit) {
        return (words[bit >>> 6] & (1L << bit)) != 0;
    }

    public static void set(long[] words, int bit) {
        words[bit >>> 6] |= 1L << bit;
    }

    /** The first set bit of {@code [from, to)}, or {@code to}. */
    public static int nextSet(long[] words, int from, int to) {
        for (int bit = from; bit < to; bit = (bit | (Long.SIZE - 1)) + 1) {
            long rest = words[bit >>> 6] >>> bit;
            if (rest != 0) {
                return Math.min(to, bit + Long.numberOfTrailingZeros(rest));
            }
        }
        return to;
    }

    public static int count(long[] words) {
        int count = 0;
        for (long word : words) {
            count += Long.bitCount(word);
        }
        return count;
    }

    /** The numbers below {@code size} whose bit is clear, ascending. */
    public static int[] clearBits(long[] words, int size) {
        int[] clear = new int[size - count(words)];
        for (int bit = 0, next = 0; bit < size; bit++) {
            if (!get(words, bit)) {
                clear[next++] = bit;
            }
        }
        return clear;
    }

    static int wordsFor(int size) {
        return (size + Long.SIZE - 1) >>> 6;
    }

    public static long @Nullable [] take(long @Nullable [] words, int[] rows) {
        return take(words, rows, rows.length);
    }

    /** The bits of the first so many rows, or null if none is set. */
    public static long @Nullable [] take(long @Nullable [] words, int[] rows, int count) {
        if (words == null) {
            return null;
        }
        long[] taken = allocate(count);
        for (int i = 0; i < count; i++) {

            taken[i >>> 6] |= ((words[rows[i] >>> 6] >>> rows[i]) & 1) << i;
        }
        return count(taken) == 0 ? null : taken;
    }

    static long @Nullable [] slice(long @Nullable [] words, int from, int to) {
        if (words == null) {
            return null;
        }
        long[] slice = allocate(to - from);
        copy(words, from, slice, 0, to - from);
        return count(slice) == 0 ? null : slice;
    }

    static long @Nullable [] concatNulls(List<? extends ColumnVector> parts, int size) {
        long[] joined = null;
        int at = 0;
        for (ColumnVector part : parts) {
            long[] nulls = part.nulls();
            if (nulls != null) {
                joined = joined == null ? allocate(size) : joined;
                copy(nulls, 0, joined, at, part.size());
            }
            at += part.size();
        }
        return joined;
    }

    private static void copy(long[] source, int from, long[] target, int at, int length) {
        for (int i = 0; i < length; i++) {
            target[(at + i) >>> 6] |= ((source[(from + i) >>> 6] >>> (from + i)) & 1) << (at + i);
        }
    }
}
