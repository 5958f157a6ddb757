package io.tidewater.scan.column;

import io.tidewater.table.codec.Words;

/** Tests 64 unsigned numbers of one or two bytes against a range, as many at once as a word holds. */
final class Lanes {
    private static final long BYTE_ONES = 0x0101010101010101L;
    private static final long SHORT_ONES = 0x0001000100010001L;
    // Multiplying by these brings the highest bits of a word's lanes together at its top.
    private static final long GATHER_BYTES = 0x0002040810204081L;
    private static final long GATHER_SHORTS = 0x0000200040008001L;

    private Lanes() {}

    /**
     * A bit for each number from byte {@code at} on, set if it lies within the bounds.
     *
     * @param small whether no number and no bound has its highest bit set
     */
    static long bytesBetween(byte[] packed, int at, long least, long most, boolean small) {
        long passed = 0;
        for (int word = 0; word < 8; word++) {
            long lanes = Words.littleLong(packed, at + Long.BYTES * word);
            long inside = between(lanes, least * BYTE_ONES, most * BYTE_ONES, BYTE_ONES << 7, small);
            passed = passed >>> 8 | ((inside * GATHER_BYTES) & (-1L << 56));
        }
        return passed;
    }

    static long shortsBetween(byte[] packed, int at, long least, long most, boolean small) {
        long passed = 0;
        for (int word = 0; word < 16; word++) {
            long lanes = Words.littleLong(packed, at + Long.BYTES * word);
            long inside = between(lanes, least * SHORT_ONES, most * SHORT_ONES, SHORT_ONES << 15, small);
            passed = passed >>> 4 | ((inside * GATHER_SHORTS) & (-1L << 60));
        }
        return passed;
    }

    private static long between(long lanes, long least, long most, long tops, boolean small) {
        return small
                ? (lanes + (tops - least)) & ((most | tops) - lanes) & tops
                : atLeast(lanes, least, tops) & atLeast(most, lanes, tops) & tops;
    }

    /** Answers in each lane's highest bit. The other bits are subtracted apart from it, so no lane borrows from the next. */
    private static long atLeast(long left, long right, long tops) {
        long lower = (left | tops) - (right & ~tops);
        return (left & ~right) | ((left | ~right) & lower);
    }
}
