package io.tidewater.maintained;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** Only the time that a test skips passes. So a read never tires of waiting for a shape, and a shape rests until it is woken. */
final class StandingClock extends SkippingClock {
    /** A shape's other waits are all shorter. */
    private static final Duration LEAST_REST = Duration.ofSeconds(1);

    /** It only ends a hang. */
    private static final Duration LIMIT = Duration.ofMinutes(2);

    private volatile boolean hasSeenRest;

    StandingClock(AtomicLong skippedNanos) {
        super(skippedNanos);
    }

    boolean hasSeenRest() {
        return hasSeenRest;
    }

    @Override
    public long nanoTime() {
        return skippedNanos.get();
    }

    @Override
    public boolean await(CompletableFuture<?> future, Duration timeout) {
        if (timeout.compareTo(LEAST_REST) < 0) {
            return super.await(future, timeout);
        }
        hasSeenRest = true;
        if (!super.await(future, LIMIT)) {
            throw new IllegalStateException("Nothing woke a shape that rests");
        }
        return true;
    }
}
