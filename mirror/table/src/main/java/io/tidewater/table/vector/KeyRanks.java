package io.tidewater.table.vector;

import org.jspecify.annotations.Nullable;

/**
 * Gives each of some distinct integers its place among them in ascending order, without hashing or comparing. It has a bit for each
 * stretch of 64 integers, and a bit for each integer of the stretches that have any. So gaps cost next to nothing, and keys that come
 * nearly in order are found by walking through memory, as in a merge.
 */
public final class KeyRanks {
    private static final int WORD_BITS = 6;
    private static final int LEAST_KEYS = 64;

    /** Any sparser, and a hash table is smaller. */
    private static final int MOST_UPPER_WORDS_PER_KEY = 2;

    private final long least;
    private final long span;
    private final long[] upper;
    private final int[] upperBefore;

    /** A word for each bit of the upper ones, and a spare one. */
    private final long[] lower;

    private final int[] lowerBefore;

    private KeyRanks(long[] keys, int count, long least, long span) {
        this.least = least;
        this.span = span;
        upper = new long[(int) (span >>> (2 * WORD_BITS)) + 2];
        markStretches(keys, count);
        upperBefore = bitsBefore(upper);
        lower = new long[upperBefore[upper.length - 1] + 1];
        markKeys(keys, count);
        lowerBefore = bitsBefore(lower);
    }

    /**
     * Of the first so many, which may repeat and come in any order. Null if they are few, or too far apart.
     *
     * @param leastSpan null too unless they span more
     */
    public static @Nullable KeyRanks of(long[] keys, int count, long leastSpan) {
        if (count < LEAST_KEYS) {
            return null;
        }
        long least = Long.MAX_VALUE;
        long greatest = Long.MIN_VALUE;
        for (int i = 0; i < count; i++) {
            least = Math.min(least, keys[i]);
            greatest = Math.max(greatest, keys[i]);
        }
        long span = greatest - least;
        return span >= leastSpan && span >>> (2 * WORD_BITS) <= (long) MOST_UPPER_WORDS_PER_KEY * count
                ? new KeyRanks(keys, count, least, span)
                : null;
    }

    private void markStretches(long[] keys, int count) {
        for (int i = 0; i < count; ) {
            long word = (keys[i] - least) >>> (2 * WORD_BITS);
            long bits = 0;
            do {
                bits |= 1L << ((keys[i++] - least) >>> WORD_BITS);
            } while (i < count && (keys[i] - least) >>> (2 * WORD_BITS) == word);
            upper[(int) word] |= bits;
        }
    }

    private void markKeys(long[] keys, int count) {
        for (int i = 0; i < count; i++) {
            long place = keys[i] - least;
            int word = (int) (place >>> (2 * WORD_BITS));
            lower[upperBefore[word] + bitsBelow(upper[word], place >>> WORD_BITS)] |= 1L << place;
        }
    }

    private static int[] bitsBefore(long[] words) {
        int[] before = new int[words.length];
        for (int word = 1; word < words.length; word++) {
            before[word] = before[word - 1] + Long.bitCount(words[word - 1]);
        }
        return before;
    }

    private static int bitsBelow(long word, long bit) {
        return Long.bitCount(word & ((1L << bit) - 1));
    }

    /** How many distinct ones it has. */
    public int size() {
        return lowerBefore[lower.length - 1];
    }

    /** Gives each of the first so many keys its rank, or -1. */
    public void find(long[] keys, int count, int[] into) {
        long first = least;
        long last = span;
        for (int i = 0; i < count; i++) {
            long place = keys[i] - first;
            if (place < 0 || place > last) {
                into[i] = -1;
                continue;
            }
            int word = (int) (place >>> (2 * WORD_BITS));
            long stretches = upper[word];
            int stretch = upperBefore[word] + bitsBelow(stretches, place >>> WORD_BITS);
            long bits = lower[stretch];
            int present = (int) ((stretches >>> (place >>> WORD_BITS)) & (bits >>> place)) & 1;
            into[i] = (lowerBefore[stretch] + bitsBelow(bits, place)) | (present - 1);
        }
    }

    /** Writes them in ascending order. */
    public void list(long[] into) {
        int count = 0;
        for (int word = 0, stretch = 0; word < upper.length; word++) {
            for (long stretches = upper[word]; stretches != 0; stretches &= stretches - 1) {
                long first =
                        least + ((((long) word << WORD_BITS) + Long.numberOfTrailingZeros(stretches)) << WORD_BITS);
                for (long bits = lower[stretch++]; bits != 0; bits &= bits - 1) {
                    into[count++] = first + Long.numberOfTrailingZeros(bits);
                }
            }
        }
    }

    public long retainedBytes() {
        return (long) (Long.BYTES + Integer.BYTES) * (upper.length + lower.length);
    }
}
