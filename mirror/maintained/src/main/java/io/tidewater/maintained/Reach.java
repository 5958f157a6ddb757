package io.tidewater.maintained;

import com.google.common.math.LongMath;
import io.tidewater.dialect.value.Footprint;
import io.tidewater.dialect.value.Timestamps;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/** How far back the windows of a shape's recent runs have reached, how finely they were cut, and which keys they had. */
final class Reach {
    /** Runs a second. */
    static final int SELDOM = 2;

    /** A round lasts for both of these, and rows are kept for the last round and the present one. */
    private static final int RUNS_PER_ROUND = 32;

    private static final long ROUND_NANOS = Duration.ofSeconds(3).toNanos();

    /** Where runs are few, one with a longer window may be minutes in coming, and its shape would take as long to return. */
    private static final long SLOW_ROUND_NANOS = Duration.ofMinutes(3).toNanos();

    private static final long[] GRAINS = {Timestamps.HOUR, Timestamps.MINUTE, 1};

    /** Room for a few hundred. */
    private static final int MAX_KEY_BYTES = 16 << 10;

    final RunRate rate = new RunRate();
    private final Set<Object> keys = new HashSet<>();
    private long keyBytes;
    private int grain;
    private long lastRound = Long.MAX_VALUE;
    private long lowest = Long.MAX_VALUE;
    private long highest = Long.MIN_VALUE;
    private int runs;
    private long sinceNanos;

    /** @param isCostly see {@link Account#isCostly} */
    synchronized void note(Question question, boolean isCostly, long nanos) {
        long from = question.from();
        while (!question.isAlignedTo(GRAINS[grain])) {
            grain++;
        }
        if (runs >= RUNS_PER_ROUND
                && nanos - sinceNanos >= (isCostly && rate.perSecond() < SELDOM ? SLOW_ROUND_NANOS : ROUND_NANOS)) {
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

    synchronized void noteKeys(Question question) {
        for (Object key : question.keys()) {
            keyBytes += keys.add(key) ? Footprint.OBJECT + Footprint.of(key) : 0;
            if (keyBytes > MAX_KEY_BYTES) {
                var _ = takeKeys();
            }
        }
    }

    /** Those that were noted since the last call, or the latest of them. */
    synchronized HeldKeys takeKeys() {
        var taken = new HeldKeys(Set.copyOf(keys));
        keys.clear();
        keyBytes = 0;
        return taken;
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
