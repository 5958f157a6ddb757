package io.tidewater.table.parquet;

import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.codec.Words;
import java.util.Arrays;

/** Parquet's {@code DELTA_BINARY_PACKED}. For 32-bit columns, called narrow here, differences wrap at 32 bits. */
final class DeltaCodec {
    private static final int MINIBLOCK = 32;
    private static final int MINIBLOCKS = 4;
    private static final int BLOCK = MINIBLOCK * MINIBLOCKS;

    private DeltaCodec() {}

    /** There must be at least one value. */
    static void encode(long[] values, boolean narrow, ByteOutput out) {
        out.writeVarLong(BLOCK);
        out.writeVarLong(MINIBLOCKS);
        out.writeVarLong(values.length);
        out.writeZigZag(values[0]);
        long[] deltas = new long[BLOCK];
        for (int start = 1; start < values.length; start += BLOCK) {
            int count = Math.min(BLOCK, values.length - start);
            long minDelta = Long.MAX_VALUE;
            for (int i = 0; i < count; i++) {
                long delta = values[start + i] - values[start + i - 1];
                deltas[i] = narrow ? (int) delta : delta;
                minDelta = Math.min(minDelta, deltas[i]);
            }
            Arrays.fill(deltas, count, BLOCK, minDelta);
            writeBlock(deltas, count, minDelta, out);
        }
    }

    private static void writeBlock(long[] deltas, int count, long minDelta, ByteOutput out) {
        out.writeZigZag(minDelta);
        int widthsAt = out.size();
        out.writeInt(0);
        for (int from = 0; from < count; from += MINIBLOCK) {
            long allBits = 0;
            for (int i = from; i < from + MINIBLOCK; i++) {
                deltas[i] -= minDelta;
                allBits |= deltas[i];
            }
            int width = BitPacking.widthOf(allBits);
            out.array()[widthsAt + from / MINIBLOCK] = (byte) width;
            BitPacking.pack(deltas, from, MINIBLOCK, width, out);
        }
    }

    /** Fills the start of {@code values}, and returns it. */
    static long[] decode(ByteInput in, int count, boolean narrow, long[] values) {
        in.check(
                in.readVarInt() == BLOCK && in.readVarInt() == MINIBLOCKS && in.readVarInt() == count,
                "a delta header is wrong");
        byte[] packed = in.array();
        long value = in.readZigZag();
        values[0] = value;
        for (int at = 1; at < count; ) {
            long minDelta = in.readZigZag();
            int widthsAt = in.skip(MINIBLOCKS);
            for (int miniblock = 0; miniblock < MINIBLOCKS && at < count; miniblock++) {
                int width = packed[widthsAt + miniblock];
                int start = in.skip(BitPacking.packedBytes(MINIBLOCK, width));
                int length = Math.min(MINIBLOCK, count - at);
                value = width <= BitPacking.ONE_WORD_WIDTH
                        ? addUpShort(packed, start, width, minDelta, value, values, at, length)
                        : addUp(packed, start, width, minDelta, value, values, at, length);
                at += length;
            }
        }
        for (int i = 0; narrow && i < count; i++) {
            values[i] = (int) values[i];
        }
        return values;
    }

    /** Decodes a miniblock that follows the value {@code last}, and returns its own last value. */
    private static long addUp(
            byte[] packed, int start, int width, long minDelta, long last, long[] values, int at, int length) {
        for (int i = 0; i < length; i++) {
            last += minDelta + BitPacking.get(packed, start, i, width);
            values[at + i] = last;
        }
        return last;
    }

    private static long addUpShort(
            byte[] packed, int start, int width, long minDelta, long last, long[] values, int at, int length) {
        long mask = (1L << width) - 1;
        int done = 0;
        // A load and its check cost more than a shift, so each gives several narrow differences.
        for (; width <= BitPacking.ONE_WORD_WIDTH / 4 && done < length - 3; done += 4) {
            long word = BitPacking.wordAt(packed, start, done * width);
            long first = last + minDelta + (word & mask);
            long second = first + minDelta + ((word >>> width) & mask);
            long third = second + minDelta + ((word >>> (2 * width)) & mask);
            last = third + minDelta + ((word >>> (3 * width)) & mask);
            values[at + done + 3] = last;
            values[at + done + 2] = third;
            values[at + done + 1] = second;
            values[at + done] = first;
        }
        for (int i = done, bit = done * width; i < length; i++, bit += width) {
            last += minDelta + ((Words.littleLong(packed, start + (bit >>> 3)) >>> (bit & 7)) & mask);
            values[at + i] = last;
        }
        return last;
    }
}
