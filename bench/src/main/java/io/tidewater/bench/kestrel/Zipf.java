package io.tidewater.bench.kestrel;

import java.util.Arrays;
import java.util.stream.IntStream;

/** Ranks from 0 that follow Zipf's law with exponent 1.1. */
final class Zipf {
    private final double[] cumulative;

    Zipf(int count) {
        cumulative = IntStream.rangeClosed(1, count)
                .mapToDouble(rank -> Math.pow(rank, -1.1))
                .toArray();
        Arrays.parallelPrefix(cumulative, Double::sum);
    }

    int rank(long randomBits) {
        int found = Arrays.binarySearch(cumulative, (randomBits >>> 11) * 0x1p-53 * cumulative[cumulative.length - 1]);
        return found >= 0 ? found : -found - 1;
    }
}
