package io.tidewater.table.page;

import io.tidewater.table.codec.Words;
import java.util.Arrays;

/**
 * A view of a page's numbers of one kind, such as a column's values or codes. Each block holds its values' distances from the
 * least: one for each row, or one for each stretch of rows whose values are equal or ascend by one. A NULL row repeats a neighbour.
 * Rows are counted from the start of their block.
 */
public final class PackedNumbers {
    /** A block's least value and its {@link #layout}. */
    static final int HEAD_BYTES = Long.BYTES + Integer.BYTES;

    static final int FLAT = 0;
    static final int EQUAL = 1;
    static final int ASCENDING = 2;

    private static final int WIDTH_BITS = 7;
    private static final int FORM_BITS = 2;
    /** Their number in two bytes, and the width of their lengths. */
    private static final int STRETCHES_HEAD_BYTES = 3;

    private byte[] bytes = {};
    private int start;
    private int rows;

    static int layout(int offset, int form, int width) {
        return (offset << FORM_BITS | form) << WIDTH_BITS | width;
    }

    /** Returns where they end. */
    int view(byte[] packed, int from, int count) {
        bytes = packed;
        start = from;
        rows = count;
        int last = Blocks.count(rows) - 1;
        return form(last) == FLAT
                ? data(last) + BitFields.bytes(Blocks.rows(rows, last), width(last))
                : firsts(last) + BitFields.bytes(stretchCount(last), width(last));
    }

    public long least(int block) {
        return Words.littleLong(bytes, start + block * HEAD_BYTES);
    }

    /** No value of the block is greater. It exceeds the greatest by less than their range. */
    public long ceiling(int block) {
        long ceiling = least(block) + BitFields.mask(width(block));
        return ceiling < least(block) || width(block) == Long.SIZE ? Long.MAX_VALUE : ceiling;
    }

    /** Whether {@link #stretches} is quicker than unpacking. */
    public boolean hasStretches(int block) {
        return form(block) != FLAT || width(block) == 0;
    }

    /** What each value of a stretch exceeds the one before by: 0 or 1. */
    public int step(int block) {
        return form(block) == ASCENDING ? 1 : 0;
    }

    /** Gives each stretch's first value and the row after its last, and returns their number. The block must have some. */
    public int stretches(int block, long[] firstValues, int[] ends) {
        if (form(block) == FLAT) {
            firstValues[0] = least(block);
            ends[0] = Blocks.rows(rows, block);
            return 1;
        }
        int count = stretchCount(block);
        BitFields.unpack(bytes, data(block) + STRETCHES_HEAD_BYTES, lengthWidth(block), 1, count, firstValues, 0);
        for (int i = 0, end = 0; i < count; i++) {
            end += (int) firstValues[i];
            ends[i] = end;
        }
        BitFields.unpack(bytes, firsts(block), width(block), least(block), count, firstValues, 0);
        return count;
    }

    /** All of a block's values. */
    public void unpack(int block, long[] into, int at) {
        int width = width(block);
        long least = least(block);
        if (form(block) == FLAT) {
            BitFields.unpack(bytes, data(block), width, least, Blocks.rows(rows, block), into, at);
            return;
        }
        int firsts = firsts(block);
        int lengths = data(block) + STRETCHES_HEAD_BYTES;
        int lengthWidth = lengthWidth(block);
        long mask = BitFields.mask(width);
        long lengthMask = BitFields.mask(lengthWidth);
        long step = step(block);
        int end = at + Blocks.rows(rows, block);
        // Summing each row's distance from the one before has no branch to mispredict at the end of every stretch.
        Arrays.fill(into, at, end, step);
        long last = 0;
        for (int i = 0, count = stretchCount(block), row = at; i < count; i++) {
            long first = least + BitFields.get(bytes, firsts, i * width, mask);
            int more = (int) BitFields.get(bytes, lengths, i * lengthWidth, lengthMask);
            into[row] = first - last;
            last = first + step * more;
            row += 1 + more;
        }
        long sum = 0;
        for (int row = at; row < end; row++) {
            sum += into[row];
            into[row] = sum;
        }
    }

    /** The values of the first so many of these rows, which ascend. */
    public void gather(int block, int[] chosen, int count, long[] into, int at) {
        int width = width(block);
        long least = least(block);
        long mask = BitFields.mask(width);
        if (form(block) == FLAT) {
            int data = data(block);
            for (int i = 0; i < count; i++) {
                into[at + i] = least + BitFields.get(bytes, data, chosen[i] * width, mask);
            }
            return;
        }
        int firsts = firsts(block);
        int lengths = data(block) + STRETCHES_HEAD_BYTES;
        int lengthWidth = lengthWidth(block);
        long lengthMask = BitFields.mask(lengthWidth);
        long step = step(block);
        int leap = BitFields.perLoad(lengthWidth);
        int lastLeap = stretchCount(block) - leap;
        for (int stretch = 0, first = 0, i = 0; i < count; stretch++) {
            // The stretches before the next row are passed over many at a time, and then without a look at their
            // values.
            for (int passed;
                    stretch < lastLeap
                            && chosen[i] - first >= leap
                            && (passed = leap + BitFields.sumOfLoad(bytes, lengths, stretch, lengthWidth))
                                    <= chosen[i] - first;
                    stretch += leap) {
                first += passed;
            }
            int end;
            while ((end = first + 1 + (int) BitFields.get(bytes, lengths, stretch * lengthWidth, lengthMask))
                    <= chosen[i]) {
                first = end;
                stretch++;
            }
            long origin = least + BitFields.get(bytes, firsts, stretch * width, mask) - step * first;
            for (; i < count && chosen[i] < end; i++) {
                into[at + i] = origin + step * chosen[i];
            }
            first = end;
        }
    }

    private int layout(int block) {
        return Words.littleInt(bytes, start + block * HEAD_BYTES + Long.BYTES);
    }

    private int width(int block) {
        return layout(block) & ((1 << WIDTH_BITS) - 1);
    }

    private int form(int block) {
        return (layout(block) >>> WIDTH_BITS) & ((1 << FORM_BITS) - 1);
    }

    private int data(int block) {
        return start + (layout(block) >>> (WIDTH_BITS + FORM_BITS));
    }

    private int stretchCount(int block) {
        return Words.littleInt(bytes, data(block)) & 0xFFFF;
    }

    private int lengthWidth(int block) {
        return bytes[data(block) + 2];
    }

    private int firsts(int block) {
        return data(block) + STRETCHES_HEAD_BYTES + BitFields.bytes(stretchCount(block), lengthWidth(block));
    }
}
