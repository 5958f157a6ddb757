package io.tidewater.engine;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Slows the heavy lane's scans while small queries start late. Those scans run in the node, where their garbage and their fetches hold up
 * every query, however few threads they have. Each late start halves their share of the time, and each calm second doubles it.
 */
final class HeavyPace {
    private static final long LATE_NANOS = Duration.ofMillis(20).toNanos();

    /** One stall makes many queries late, and counts once. */
    private static final long STALL_NANOS = Duration.ofMillis(200).toNanos();

    private static final long CALM_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long LONGEST_REST_NANOS = Duration.ofMillis(200).toNanos();
    private static final int MOST_HALVINGS = 3;

    private final LongSupplier clock;
    private int halvings;
    private long lastNanos;

    /** @param clock in nanoseconds */
    HeavyPace(LongSupplier clock) {
        this.clock = clock;
        lastNanos = clock.getAsLong() - STALL_NANOS;
    }

    /** A small query has waited so long for its place. */
    void noteWait(long nanos) {
        if (nanos > LATE_NANOS) {
            halve();
        }
    }

    /** For how long a thread rests that has just scanned for so long. */
    synchronized long restAfter(long busyNanos) {
        return Math.min(busyNanos * ((1L << halvingsNow()) - 1), LONGEST_REST_NANOS);
    }

    private synchronized void halve() {
        if (clock.getAsLong() - lastNanos >= STALL_NANOS) {
            halvings = Math.min(halvingsNow() + 1, MOST_HALVINGS);
            lastNanos = clock.getAsLong();
        }
    }

    private int halvingsNow() {
        return (int) Math.max(0, halvings - (clock.getAsLong() - lastNanos) / CALM_NANOS);
    }
}
