package io.tidewater.scan.column;

/** The arrays behind one column of batch after batch, which so stay in the processor's cache. */
public final class VectorBuffer {
    private long[] longs = {};
    private int[] codes = {};

    long[] longs(int count) {
        if (longs.length < count) {
            longs = new long[Math.max(count, 2 * longs.length)];
        }
        return longs;
    }

    int[] codes(int count) {
        if (codes.length < count) {
            codes = new int[Math.max(count, 2 * codes.length)];
        }
        return codes;
    }
}
