package io.tidewater.engine.admission;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Bounds the processor time of all the heavy lane's scans together, while the node serves dashboards. Those scans run in the node,
 * where their garbage holds up every query. Each late start of a small query halves their share, and each calm second doubles it.
 */
public final class HeavyPace {
    private static final long LATE_NANOS = Duration.ofMillis(20).toNanos();

    /** One stall makes many queries late, and counts once. */
    private static final long STALL_NANOS = Duration.ofMillis(200).toNanos();

    private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long LONGEST_REST_NANOS = Duration.ofMillis(200).toNanos();
    private static final int MOST_HALVINGS = 3;

    /** Small answers a second. */
    private static final int DASHBOARD_RATE = 100;

    private final int cores;
    private final LongSupplier clock;
    private final AtomicLong answers = new AtomicLong();
    private volatile long countedNanos;
    private volatile long dashboardsUntil;
    private int halvings;
    private long lastNanos;

    /** When the scans' work so far will have been paid for. */
    private long paidNanos;

    /**
     * @param cores the scans' whole share
     * @param clock in nanoseconds
     */
    public HeavyPace(int cores, LongSupplier clock) {
        this.cores = cores;
        this.clock = clock;
        countedNanos = clock.getAsLong();
        dashboardsUntil = countedNanos;
        lastNanos = countedNanos - STALL_NANOS;
        paidNanos = lastNanos;
    }

    /** A small query has waited so long for its place. */
    public void noteWait(long nanos) {
        if (nanos > LATE_NANOS) {
            halve();
        }
    }

    public void noteSmallAnswer() {
        if (answers.incrementAndGet() % DASHBOARD_RATE == 0) {
            long now = clock.getAsLong();
            if (now - countedNanos <= SECOND_NANOS) {
                dashboardsUntil = now + 2 * SECOND_NANOS;
            }
            countedNanos = now;
        }
    }

    public boolean servesDashboards() {
        return clock.getAsLong() - dashboardsUntil < 0;
    }

    /** For how long a thread rests that has just scanned for so long. */
    synchronized long restAfter(long busyNanos) {
        if (!servesDashboards() && halvingsNow() == 0) {
            return 0;
        }
        long now = clock.getAsLong();
        long owed = Math.max(paidNanos - now, -busyNanos) + (busyNanos << halvingsNow()) / cores;
        paidNanos = now + Math.min(owed, LONGEST_REST_NANOS);
        return Math.max(0, paidNanos - now);
    }

    public synchronized int halvingsNow() {
        return (int) Math.max(0, halvings - (clock.getAsLong() - lastNanos) / SECOND_NANOS);
    }

    private synchronized void halve() {
        if (clock.getAsLong() - lastNanos >= STALL_NANOS) {
            halvings = Math.min(halvingsNow() + 1, MOST_HALVINGS);
            lastNanos = clock.getAsLong();
        }
    }
}
