package io.tidewater.table.vector;

import org.roaringbitmap.RoaringBitmap;

/**
 * One bit for each few rows of a {@link Mask}, set if it hides any of them. A tenant's rows are scattered over its files, and
 * searching the mask for each takes several cache misses in a row. This takes one.
 */
public final class MaskSieve {
    /** It has this many bits for each stretch of hidden rows, or up to twice as many, unless one for each row is less. */
    private static final int BITS_PER_STRETCH = 16;

    /** The last stands for all rows beyond. Bits are only ever set, which does readers no harm. */
    private final long[] words;

    /** The place of that one. Reading the array's length first would put one cache miss before the other. */
    private final int beyond;

    private final int shift;
    private Mask included = Mask.NONE;

    MaskSieve(RoaringBitmap rows) {
        long[] stretches = {0};
        HiddenStretches.forEach(rows, (_, _) -> stretches[0]++);
        long end = rows.isEmpty() ? 0 : rows.last() + 1L;
        long rowsPerBit = end / Math.max(1, BITS_PER_STRETCH * stretches[0]);
        shift = Long.SIZE - 1 - Long.numberOfLeadingZeros(Math.max(1, rowsPerBit));
        beyond = (int) (end >>> shift >>> 6) + 1;
        words = new long[beyond + 1];
        HiddenStretches.forEach(rows, this::include);
    }

    private void include(int first, int length) {
        int from = first >>> shift;
        int to = (first + length - 1) >>> shift;
        for (int word = Math.min(from >>> 6, beyond); word <= Math.min(to >>> 6, beyond); word++) {
            long fromOn = word == from >>> 6 ? -1L << from : -1;
            long upTo = word == to >>> 6 ? -1L >>> ~to : -1;
            words[word] |= word == beyond ? -1 : fromOn & upTo;
        }
    }

    @SuppressWarnings("ReferenceEquality") // Versions share the masks that they leave alone.
    synchronized MaskSieve including(Mask more) {
        if (more != included) {
            HiddenStretches.forEach(more.minus(included).bitmap(), this::include);
            included = more;
        }
        return this;
    }

    /** False only if the mask hides none of so many rows from one on. */
    public boolean mayHide(int first, int length) {
        return chanceOf(wordOf(first), first, length) == 1;
    }

    /** The word with a row's bit. A loop that only gathers these has twice as many cache misses under way as one that tests them. */
    public long wordOf(int row) {
        return words[Math.min(row >>> shift >>> 6, beyond)];
    }

    /** {@link #mayHide} as one or zero, given the first row's word. */
    public int chanceOf(long word, int first, int length) {
        int from = first >>> shift;
        int to = (first + length - 1) >>> shift;
        if (from >>> 6 == to >>> 6) {
            long hit = word & (-1L << from) & (-1L >>> ~to);
            return (int) ((hit | -hit) >>> 63);
        }
        int end = (int) Math.min(to + 1L, (long) Long.SIZE * words.length);
        return Bits.nextSet(words, Math.min(from, end - 1), end) < end ? 1 : 0;
    }
}
