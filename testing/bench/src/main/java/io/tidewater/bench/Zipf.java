package io.tidewater.bench;

import java.util.Arrays;
import java.util.stream.IntStream;

/** Ranks from 0 that follow Zipf's law. */
public final class Zipf {
    private static final int GUIDE_BITS = 16;

    private final double[] cumulative;
    /** The least rank for each value of the first bits, which leaves little to search. */
    private final int[] guide;

    public Zipf(int count, double exponent) {
        this(IntStream.rangeClosed(1, count), exponent);
    }

    /** Draws places in a list of some of the law's ranks, which count from 1. */
    public Zipf(IntStream ranks, double exponent) {
        cumulative = ranks.mapToDouble(rank -> Math.pow(rank, -exponent)).toArray();
        int count = cumulative.length;
        Arrays.parallelPrefix(cumulative, Double::sum);
        guide = IntStream.rangeClosed(0, 1 << GUIDE_BITS)
                .map(top -> top == 1 << GUIDE_BITS ? count - 1 : search((long) top << -GUIDE_BITS, 0, count))
                .toArray();
    }

    public int rank(long randomBits) {
        int top = (int) (randomBits >>> -GUIDE_BITS);
        return search(randomBits, guide[top], guide[top + 1]);
    }

    private int search(long randomBits, int from, int to) {
        double share = (randomBits >>> 11) * 0x1p-53;
        int found = Arrays.binarySearch(cumulative, from, to, share * cumulative[cumulative.length - 1]);
        return found >= 0 ? found : -found - 1;
    }
}
