package io.tidewater.scan.chunk;

import com.google.common.primitives.Longs;
import com.google.common.primitives.UnsignedBytes;

/** For each row, a position by which it had been written. It takes a byte, and is too late by at most an eighth of the row's age beside the newest. */
final class RowAges {
    private static final int FRACTION_BITS = 3;
    private static final int STEPS = 1 << FRACTION_BITS;

    private final long newest;
    private final byte[] codes;

    RowAges(long[] positions) {
        newest = Longs.max(positions);
        codes = new byte[positions.length];
        for (int row = 0; row < codes.length; row++) {
            long age = newest - positions[row];
            int shift = Math.max(0, Long.SIZE - 1 - Long.numberOfLeadingZeros(age) - FRACTION_BITS);
            codes[row] = UnsignedBytes.saturatedCast((long) shift * STEPS + (age >>> shift));
        }
    }

    long newest() {
        return newest;
    }

    long position(int row) {
        int code = Byte.toUnsignedInt(codes[row]);
        int shift = Math.max(0, code / STEPS - 1);
        return newest - ((long) (code - shift * STEPS) << shift);
    }
}
