package io.tidewater.table.parquet;

import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.codec.Words;

/** Numbers of equal bit width end to end, lowest bit first. */
final class BitPacking {
    /** Unpacking reads whole words, so this many bytes must follow the packed ones in their array. */
    static final int PADDING = 16;

    /** A value this wide lies within the word that starts at its first byte. */
    static final int ONE_WORD_WIDTH = Long.SIZE - Byte.SIZE;

    /** The same holds of two values this wide. */
    private static final int PAIR_WIDTH = ONE_WORD_WIDTH / 2;

    private BitPacking() {}

    static int widthOf(long unsigned) {
        return Long.SIZE - Long.numberOfLeadingZeros(unsigned);
    }

    static int packedBytes(int count, int width) {
        return (int) (((long) count * width + 7) >>> 3);
    }

    /** Every value must fit the width. */
    static void pack(long[] values, int from, int count, int width, ByteOutput out) {
        if (width == 0) {
            return;
        }
        int length = packedBytes(count, width);
        byte[] target = out.reserve(length + PADDING);
        int at = out.size();
        int i = from;
        // Eight narrow values fill whole bytes, and need no test of where a word ends.
        for (; width <= Short.SIZE && i + 8 <= from + count; i += 8, at += width) {
            long low = four(values, i, width);
            long high = four(values, i + 4, width);
            Words.putLittleLong(target, at, low | (high << (4 * width - 1) << 1));
            Words.putLittleLong(target, at + Long.BYTES, high >>> (Long.SIZE - 4 * width));
        }
        long word = 0;
        int used = 0;
        for (; i < from + count; i++) {
            long value = values[i];
            word |= value << used;
            used += width;
            if (used >= Long.SIZE) {
                Words.putLittleLong(target, at, word);
                at += Long.BYTES;
                used -= Long.SIZE;
                word = used == 0 ? 0 : value >>> (width - used);
            }
        }
        Words.putLittleLong(target, at, word);
        out.resize(out.size() + length);
    }

    private static long four(long[] values, int from, int width) {
        return values[from] | values[from + 1] << width | (values[from + 2] | values[from + 3] << width) << (2 * width);
    }

    /** The value at an index among those packed from {@code start}. */
    static long get(byte[] packed, int start, int index, int width) {
        int bit = index * width;
        int at = start + (bit >>> 3);
        long value = Words.littleLong(packed, at) >>> (bit & 7);
        if (width + (bit & 7) > Long.SIZE) {
            value |= (long) packed[at + Long.BYTES] << (Long.SIZE - (bit & 7));
        }
        return width == Long.SIZE ? value : value & ((1L << width) - 1);
    }

    /** Unpacks {@code count} values of at most 32 bits. Eight fill whole bytes, and one word holds two or four of them. */
    static void unpack(byte[] packed, int start, int width, int[] values, int from, int count) {
        long mask = (1L << width) - 1;
        int done = 0;
        if (width <= PAIR_WIDTH) {
            for (int at = start; done + 8 <= count; done += 8, at += width) {
                unpackFour(packed, at, 0, width, mask, values, from + done);
                unpackFour(packed, at, 4 * width, width, mask, values, from + done + 4);
            }
        }
        for (; done < count; done++) {
            values[from + done] = (int) get(packed, start, done, width);
        }
    }

    private static void unpackFour(byte[] packed, int start, int bit, int width, long mask, int[] values, int at) {
        long first = wordAt(packed, start, bit);
        long second = secondPair(first, packed, start, bit, width);
        values[at + 3] = (int) ((second >>> width) & mask);
        values[at + 2] = (int) (second & mask);
        values[at + 1] = (int) ((first >>> width) & mask);
        values[at] = (int) (first & mask);
    }

    /** At least {@link #ONE_WORD_WIDTH} bits from one on. */
    static long wordAt(byte[] packed, int start, int bit) {
        return Words.littleLong(packed, start + (bit >>> 3)) >>> (bit & 7);
    }

    /** The third and fourth value from a bit on, given the {@link #wordAt} that bit. */
    private static long secondPair(long first, byte[] packed, int start, int bit, int width) {
        return width <= PAIR_WIDTH / 2 ? first >>> (2 * width) : wordAt(packed, start, bit + 2 * width);
    }
}
