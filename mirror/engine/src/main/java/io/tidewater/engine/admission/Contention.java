package io.tidewater.engine.admission;

import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;

/** Tells whether a query has the node to itself, and so may use all its threads without delaying another. */
final class Contention {
    /** Dashboards come in bursts, so the node counts as shared for so long after two queries have met. */
    private static final long LINGER_NANOS = Duration.ofMillis(250).toNanos();

    private final int threads;
    private final LongSupplier clock;
    private final LongAdder briefTurns = new LongAdder();
    private volatile long sharedUntil;

    /** @param clock in nanoseconds */
    Contention(int threads, LongSupplier clock) {
        this.threads = threads;
        this.clock = clock;
        sharedUntil = clock.getAsLong();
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
