package io.tidewater.table.page;

import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.codec.Words;

/** Numbers that are packed as a page of one block, for a reader that keeps blocks apart. It serves one thread at a time. */
public final class LoneBlock {
    /** With the slack that readers need. */
    public static final int MOST_BYTES = PackedNumbers.HEAD_BYTES + Blocks.ROWS * Long.BYTES + BitFields.SLACK;

    /** One load gives so many bits from any bit on. */
    private static final int BITS_PER_LOAD = 56;

    private final NumberPacker packer = new NumberPacker();
    private final PackedNumbers numbers = new PackedNumbers();
    private final byte[] bytes = new byte[MOST_BYTES];
    private int rows;

    /** Appends the first so many values, which are at most a block's. */
    public void pack(long[] values, int count, ByteOutput out) {
        packer.pack(values, count, out);
    }

    /** Where a block that is to be {@linkplain #open opened} goes. */
    public byte[] bytes() {
        return bytes;
    }

    /** Its one block has the number 0. */
    public PackedNumbers open(int count) {
        rows = count;
        var _ = numbers.view(bytes, 0, count);
        return numbers;
    }

    /** One value of an open block that has no stretches. */
    public long get(int row, long least, long greatest) {
        int width = BitFields.width(greatest - least);
        return least + BitFields.get(bytes, PackedNumbers.HEAD_BYTES, row * width, BitFields.mask(width));
    }

    /** Whether {@link #markBetween} is quicker than unpacking a block with these bounds. */
    public static boolean isNarrow(long least, long greatest) {
        return BitFields.width(greatest - least) <= BITS_PER_LOAD / 3;
    }

    /**
     * Sets the bits of the rows whose values lie within bounds, which lie within the block's. It tests as many fields at once as a
     * word holds. The open block must be narrow, and have no stretches. Bits beyond its rows may be set too.
     *
     * @param marks a word longer than a block needs
     */
    public void markBetween(long low, long high, long least, long greatest, long[] marks) {
        int width = BitFields.width(greatest - least);
        int fields = BITS_PER_LOAD / width;
        long ones = Long.divideUnsigned(BitFields.mask(fields * width), BitFields.mask(width));
        long tops = ones << (width - 1);
        long lows = (low - least) * ones;
        long highs = (high - least) * ones;
        long word = 0;
        int filled = 0;
        int next = 0;
        for (int bit = 0, end = rows * width; bit < end; bit += fields * width) {
            long lanes = Words.littleLong(bytes, PackedNumbers.HEAD_BYTES + (bit >>> 3)) >>> (bit & 7);
            long inside = Long.compress(atLeast(lanes, lows, tops) & atLeast(highs, lanes, tops), tops);
            word |= inside << filled;
            filled += fields;
            if (filled >= Long.SIZE) {
                marks[next++] |= word;
                filled -= Long.SIZE;
                word = inside >>> (fields - filled);
            }
        }
        marks[next] |= word;
    }

    /** Answers in each field's highest bit. The other bits are subtracted apart from it, so no field borrows from the next. */
    private static long atLeast(long left, long right, long tops) {
        long lower = (left | tops) - (right & ~tops);
        return (left & ~right) | ((left | ~right) & lower);
    }
}
