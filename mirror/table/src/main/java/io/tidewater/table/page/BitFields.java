package io.tidewater.table.page;

import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.codec.Words;
import io.tidewater.table.vector.BulkLoops;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Unsigned numbers of one width, end to end from the lowest bit. One load of eight bytes gives any of them. */
final class BitFields {
    /** A reader may load so many bytes past the last field. */
    static final int SLACK = Long.BYTES;

    /** A wider field could straddle nine bytes. */
    private static final int MOST_UNALIGNED_BITS = 56;

    /** By their width, the lowest bit of each field of a load. */
    private static final long[] LOWEST_BITS = IntStream.rangeClosed(0, MOST_UNALIGNED_BITS)
            .mapToLong(width -> IntStream.range(0, perLoad(width))
                    .mapToLong(field -> 1L << (field * width))
                    .sum())
            .toArray();

    private BitFields() {}

    /** For numbers up to this one, taken as unsigned. */
    static int width(long greatest) {
        int bits = Long.SIZE - Long.numberOfLeadingZeros(greatest);
        return bits > MOST_UNALIGNED_BITS ? Long.SIZE : bits;
    }

    static long mask(int width) {
        return width == Long.SIZE ? -1 : (1L << width) - 1;
    }

    static int bytes(int count, int width) {
        return Math.toIntExact(((long) count * width + 7) >>> 3);
    }

    /** Writes each value less the base. */
    static void pack(long[] values, int from, int count, long base, int width, ByteOutput out) {
        int at = out.size();
        int length = bytes(count, width);
        byte[] bytes = out.reserve(length + SLACK);
        out.resize(at + length);
        if (width == Long.SIZE) {
            for (int i = 0; i < count; i++) {
                Words.putLittleLong(bytes, at + i * Long.BYTES, values[from + i] - base);
            }
        } else if (width > 0) {
            long word = 0;
            int filled = 0;
            for (int i = 0; i < count; i++) {
                word |= (values[from + i] - base) << filled;
                filled += width;
                Words.putLittleLong(bytes, at, word);
                at += filled >>> 3;
                word >>>= filled & ~7;
                filled &= 7;
            }
        }
    }

    /** Gives so many fields from a byte on, each plus the base. A load and its check cost more than a shift, so each load gives several. */
    static void unpack(byte[] bytes, int start, int width, long base, int count, long[] into, int at) {
        long mask = mask(width);
        if (width == 0) {
            Arrays.fill(into, at, at + count, base);
            return;
        }
        int done = BulkLoops.best().unpack(bytes, start, width, base, count, into, at);
        if (width <= MOST_UNALIGNED_BITS / 4) {
            for (; done < count - 3; done += 4) {
                long word = get(bytes, start, done * width, -1);
                into[at + done] = base + (word & mask);
                into[at + done + 1] = base + ((word >>> width) & mask);
                into[at + done + 2] = base + ((word >>> (2 * width)) & mask);
                into[at + done + 3] = base + ((word >>> (3 * width)) & mask);
            }
        } else if (width <= MOST_UNALIGNED_BITS / 2) {
            for (; done < count - 1; done += 2) {
                long word = get(bytes, start, done * width, -1);
                into[at + done] = base + (word & mask);
                into[at + done + 1] = base + ((word >>> width) & mask);
            }
        }
        for (; done < count; done++) {
            into[at + done] = base + get(bytes, start, done * width, mask);
        }
    }

    /** How many fields {@link #sumOfLoad} adds. */
    static int perLoad(int width) {
        return MOST_UNALIGNED_BITS / Math.max(width, 1);
    }

    /** Of narrow fields from one on, by counting their first bits, then their second, and so on. */
    static int sumOfLoad(byte[] bytes, int start, int field, int width) {
        long word = get(bytes, start, field * width, -1);
        int sum = 0;
        for (int bit = 0; bit < width; bit++) {
            sum += Long.bitCount(word & (LOWEST_BITS[width] << bit)) << bit;
        }
        return sum;
    }

    /** The field that begins so many bits after a byte. */
    static long get(byte[] bytes, int start, int bit, long mask) {
        return (Words.littleLong(bytes, start + (bit >>> 3)) >>> (bit & 7)) & mask;
    }
}
