package io.tidewater.table.parquet;

import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.codec.Words;

/** Numbers of equal bit width end to end, lowest bit first. */
final class BitPacking {
    /** Unpacking reads whole words, so this many bytes must follow the packed ones in their array. */
    static final int PADDING = 16;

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
        byte[] target = out.reserve(length + Long.BYTES);
        int at = out.size();
        long word = 0;
        int used = 0;
        for (int i = from; i < from + count; i++) {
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
}
