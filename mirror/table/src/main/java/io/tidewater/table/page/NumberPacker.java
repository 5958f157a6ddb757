package io.tidewater.table.page;

import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.codec.Words;

/** Writes what {@link PackedNumbers} reads. */
final class NumberPacker {
    private static final int COUNTED_AT_ONCE = 128;

    private final long[] firsts = new long[Blocks.ROWS];
    private final long[] lengths = new long[Blocks.ROWS];

    void pack(long[] values, int count, ByteOutput out) {
        int start = out.size();
        int headBytes = Blocks.count(count) * PackedNumbers.HEAD_BYTES;
        var _ = out.reserve(headBytes);
        out.resize(start + headBytes);
        for (int block = 0; block < Blocks.count(count); block++) {
            packBlock(values, block * Blocks.ROWS, Blocks.rows(count, block), start, block, out);
        }
    }

    private void packBlock(long[] values, int from, int count, int start, int block, ByteOutput out) {
        long least = values[from];
        long greatest = least;
        for (int row = from + 1; row < from + count; row++) {
            least = Math.min(least, values[row]);
            greatest = Math.max(greatest, values[row]);
        }
        int width = BitFields.width(greatest - least);
        // Flat blocks unpack faster, so stretches must save half.
        int most = (count * width / 2 - Integer.SIZE) / (width + Byte.SIZE);
        int changes = stretches(values, from, count, 0, most);
        int jumps = stretches(values, from, count, 1, Math.min(most, changes));
        int offset = out.size() - start;
        int form = PackedNumbers.FLAT;
        if (Math.min(changes, jumps) <= most) {
            form = changes <= jumps ? PackedNumbers.EQUAL : PackedNumbers.ASCENDING;
            packStretches(values, from, count, form == PackedNumbers.EQUAL ? 0 : 1, least, width, out);
        } else {
            BitFields.pack(values, from, count, least, width, out);
        }
        int head = start + block * PackedNumbers.HEAD_BYTES;
        Words.putLittleLong(out.array(), head, least);
        Words.putLittleInt(out.array(), head + Long.BYTES, PackedNumbers.layout(offset, form, width));
    }

    /** It stops counting soon after there are more than so many. */
    private static int stretches(long[] values, int from, int count, long step, int most) {
        long stretches = 1;
        for (int start = from + 1; start < from + count && stretches <= most; start += COUNTED_AT_ONCE) {
            int end = Math.min(start + COUNTED_AT_ONCE, from + count);
            for (int row = start; row < end; row++) {
                long off = values[row] - values[row - 1] - step;
                stretches += (off | -off) >>> (Long.SIZE - 1);
            }
        }
        return (int) stretches;
    }

    private void packStretches(long[] values, int from, int count, int step, long base, int width, ByteOutput out) {
        int stretches = 0;
        long longest = 0;
        for (int first = from, next; first < from + count; first = next) {
            next = first + 1;
            while (next < from + count && values[next] - values[next - 1] == step) {
                next++;
            }
            firsts[stretches] = values[first];
            lengths[stretches++] = (long) next - first;
            longest = Math.max(longest, next - first);
        }
        int lengthWidth = BitFields.width(longest - 1);
        out.write(stretches);
        out.write(stretches >>> Byte.SIZE);
        out.write(lengthWidth);
        BitFields.pack(lengths, 0, stretches, 1, lengthWidth, out);
        BitFields.pack(firsts, 0, stretches, base, width, out);
    }
}
