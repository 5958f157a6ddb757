package io.tidewater.consensus;

import java.time.Duration;
import java.util.Optional;

/** Notices a member that hears its leader but does not keep up. Time is counted in steps, so a pause does not count. */
final class Pace {
    static final Duration STEP = Duration.ofSeconds(1);
    private static final int LIMIT_STEPS = 15;

    private long awaited;
    private volatile int steps;

    /** @param newest the last entry that this member knows of */
    synchronized void step(long applied, long newest) {
        if (applied >= Math.min(awaited, newest)) {
            awaited = newest;
            steps = 0;
        } else {
            steps++;
        }
    }

    Optional<String> problem() {
        return steps < LIMIT_STEPS
                ? Optional.empty()
                : Optional.of("It is over %d s behind its group's log. Its disk or its link is too slow, or hangs."
                        .formatted(STEP.multipliedBy(LIMIT_STEPS).toSeconds()));
    }
}
