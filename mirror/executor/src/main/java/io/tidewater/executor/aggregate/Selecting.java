package io.tidewater.executor.aggregate;

import io.tidewater.base.Work;
import java.util.Arrays;
import java.util.List;

/** Finds what a sort of longs would put at a place, in linear time. */
final class Selecting {
    private static final int FEW = 16;

    private static final int SAMPLES = 4096;

    /** Four standard deviations of a place among the samples. */
    private static final int MARGIN = 128;

    private Selecting() {}

    /**
     * The values at a place and at the next, if there is one. Of many values it copies only those that a sample shows to lie near.
     *
     * @param size of all blocks together
     */
    static long[] twoFrom(List<long[]> blocks, int size, int place) {
        if (size > 16 * SAMPLES) {
            long[] sample = sortedSample(blocks, size);
            int middle = (int) ((long) place * SAMPLES / size);
            long[] near = twoBetween(
                    blocks,
                    middle < MARGIN ? Long.MIN_VALUE : sample[middle - MARGIN],
                    middle + MARGIN >= SAMPLES ? Long.MAX_VALUE : sample[middle + MARGIN],
                    size,
                    place);
            if (near.length > 0) {
                return near;
            }
        }
        return twoBetween(blocks, Long.MIN_VALUE, Long.MAX_VALUE, size, place);
    }

    private static long[] sortedSample(List<long[]> blocks, int size) {
        long[] sample = new long[SAMPLES];
        int stride = size / SAMPLES;
        int count = 0;
        int at = 0;
        for (long[] block : blocks) {
            for (; at < block.length && count < SAMPLES; at += stride) {
                sample[count++] = block[at];
            }
            at -= block.length;
        }
        Arrays.sort(sample);
        return sample;
    }

    /** Empty unless both lie within the bounds. */
    private static long[] twoBetween(List<long[]> blocks, long low, long high, int size, int place) {
        long[] near = {};
        int count = 0;
        long below = 0;
        for (long[] block : blocks) {
            Work.step(block.length);
            if (count + block.length > near.length) {
                near = Arrays.copyOf(near, Math.min(size, 2 * count + block.length));
            }
            for (long value : block) {
                long isBelow = isLess(value, low);
                near[count] = value;
                count += (int) (1 - isBelow - isLess(high, value));
                below += isBelow;
            }
        }
        if (place < below || Math.min(place + 1, size - 1) >= below + count) {
            return new long[0];
        }
        int at = (int) (place - below);
        return new long[] {select(near, 0, count, at), least(near, at + 1, count)};
    }

    /** What a sort would put at a place. No less is left after it. */
    static long select(long[] values, int start, int end, int place) {
        int from = start;
        int to = end;
        // Bad pivots end in a sort, so that no input takes quadratic time.
        for (int rounds = 0; to - from > FEW && rounds < Long.SIZE; rounds++) {
            long first = values[from];
            long last = values[to - 1];
            long pivot = Math.clamp(values[(from + to) >>> 1], Math.min(first, last), Math.max(first, last));
            int less = moveToFront(values, from, to, pivot);
            if (place < less) {
                to = less;
            } else if (less > from) {
                from = less;
            } else {
                from = pivot == Long.MAX_VALUE ? to : moveToFront(values, from, to, pivot + 1);
                if (place < from) {
                    return pivot;
                }
            }
        }
        Arrays.sort(values, from, to);
        return values[place];
    }

    /** Of the values below a limit, and gives their end. It has no branch, which half of the values would mispredict. */
    private static int moveToFront(long[] values, int from, int to, long limit) {
        int end = from;
        for (int at = from; at < to; at++) {
            long value = values[at];
            values[at] = values[end];
            values[end] = value;
            end += (int) isLess(value, limit);
        }
        return end;
    }

    static long least(long[] values, int from, int to) {
        long least = Long.MAX_VALUE;
        for (int at = from; at < to; at++) {
            least = Math.min(least, values[at]);
        }
        return least;
    }

    /** 1 or 0. */
    private static long isLess(long value, long limit) {
        long difference = value - limit;
        return (difference ^ ((value ^ limit) & (difference ^ value))) >>> 63;
    }
}
