package io.tidewater.maintained;

import com.google.common.math.LongMath;
import io.tidewater.dialect.value.Timestamps;
import java.time.Duration;

/** How far back the windows of a shape's recent runs have reached, and how finely they were cut. */
final class Reach {

    /** A round lasts for both of these, and rows are kept for the last round and the present one. */
    private static final int RUNS_PER_ROUND = 32;

    private static final long ROUND_NANOS = Duration.ofSeconds(3).toNanos();

    private static final long[] GRAINS = {Timestamps.HOUR, Timestamps.MINUTE, 1};

    private int grain;
    private long lastRound = Long.MAX_VALUE;
    private long lowest = Long.MAX_VALUE;
    private long highest = Long.MIN_VALUE;
    private int runs;
    private long sinceNanos;

    synchronized void note(Question question, long nanos) {
        long from = question.from();
        while (!question.isAlignedTo(GRAINS[grain])) {
            grain++;
        }
        if (runs >= RUNS_PER_ROUND && nanos - sinceNanos >= ROUND_NANOS) {
            lastRound = thisRound();
            runs = 0;
        }
        if (runs++ == 0) {
            sinceNanos = nanos;
            lowest = from;
            highest = from;
        }
        lowest = Math.min(lowest, from);
        highest = Math.max(highest, from);
    }

    /** Rows within one stretch of this length need not be told apart. */
    synchronized long grain() {
        return runs == 0 ? 1 : GRAINS[grain];
    }

    synchronized long floor() {
        return runs == 0 ? Long.MIN_VALUE : Math.min(lastRound, thisRound());
    }

    /** Where bounds are scattered, the next may be a little lower than any so far. */
    private long thisRound() {
        return LongMath.saturatedSubtract(lowest, highest / 8 - lowest / 8);
    }
}
