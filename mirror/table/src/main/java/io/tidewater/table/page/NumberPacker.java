package io.tidewater.table.page;

import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.codec.Words;

/** Writes what {@link PackedNumbers} reads. */
final class NumberPacker {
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
        int changes = 1;
        int jumps = 1;
        for (int row = from + 1; row < from + count; row++) {
            long step = values[row] - values[row - 1];
            least = Math.min(least, values[row]);
            greatest = Math.max(greatest, values[row]);
            changes += step == 0 ? 0 : 1;
            jumps += step == 1 ? 0 : 1;
        }
        int width = BitFields.width(greatest - least);
        int offset = out.size() - start;
        int form = PackedNumbers.FLAT;
        // Flat blocks unpack faster, so stretches must save half.
        if (2 * (Math.min(changes, jumps) * (width + Byte.SIZE) + Integer.SIZE) <= count * width) {
            form = changes <= jumps ? PackedNumbers.EQUAL : PackedNumbers.ASCENDING;
            packStretches(values, from, count, form == PackedNumbers.EQUAL ? 0 : 1, least, width, out);
        } else {
            BitFields.pack(values, from, count, least, width, out);
        }
        int head = start + block * PackedNumbers.HEAD_BYTES;
        Words.putLittleLong(out.array(), head, least);
        Words.putLittleInt(out.array(), head + Long.BYTES, PackedNumbers.layout(offset, form, width));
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
