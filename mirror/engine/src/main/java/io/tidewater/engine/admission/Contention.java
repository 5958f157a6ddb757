package io.tidewater.engine.admission;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;

/** Tells whether a query has the node to itself, and so may use all its threads, and whether the node serves dashboards. */
final class Contention {
    /** Dashboards come in bursts, so the node counts as shared for so long after two queries have met. */
    private static final long LINGER_NANOS = Duration.ofMillis(250).toNanos();

    private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();

    /** Small answers a second. */
    private static final int DASHBOARD_RATE = 100;

    private final int threads;
    private final LongSupplier clock;
    private final LongAdder briefTurns = new LongAdder();
    private final AtomicLong smallAnswers = new AtomicLong();
    private volatile long sharedUntil;
    private volatile long countedNanos;
    private volatile long dashboardsUntil;

    /** @param clock in nanoseconds */
    Contention(int threads, LongSupplier clock) {
        this.threads = threads;
        this.clock = clock;
        sharedUntil = clock.getAsLong();
        countedNanos = sharedUntil;
        dashboardsUntil = sharedUntil;
    }

    void noteSmallAnswer() {
        if (smallAnswers.incrementAndGet() % DASHBOARD_RATE == 0) {
            long now = clock.getAsLong();
            if (now - countedNanos <= SECOND_NANOS) {
                dashboardsUntil = now + 2 * SECOND_NANOS;
            }
            countedNanos = now;
        }
    }

    boolean servesDashboards() {
        return clock.getAsLong() - dashboardsUntil < 0;
    }

    /** A turn has begun while another query works. */
    void noteMeeting(RunningQuery.Stage stage) {
        if (!stage.isInHeavyLane()) {
            briefTurns.increment();
        }
        long now = clock.getAsLong();
        // Seldom, since every core reads it.
        if (sharedUntil - now < LINGER_NANOS / 2) {
            sharedUntil = now + LINGER_NANOS;
        }
    }

    /** The turns outside the heavy lane that have met another query's. One client's queries in a row are no dashboards. */
    long briefTurns() {
        return briefTurns.sum();
    }

    int freeThreads(int working) {
        return working <= 1 && clock.getAsLong() - sharedUntil >= 0 ? threads : 0;
    }
}
