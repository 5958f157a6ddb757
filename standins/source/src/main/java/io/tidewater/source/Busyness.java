package io.tidewater.source;

import java.time.Duration;
import java.util.function.LongSupplier;

/** Whether commits have lately come at a given rate. It is for one thread, which asks several times a second. */
final class Busyness {
    private static final long SECOND = Duration.ofSeconds(1).toNanos();
    /** A lull or a change of leader is no reason to stand down. */
    private static final int QUIET_SECONDS = 30;

    private final LongSupplier commits;
    private final long commitsPerSecond;
    private long lookedAt = System.nanoTime();
    private long commitsThen;
    private int secondsLeft;

    Busyness(LongSupplier commits, long commitsPerSecond) {
        this.commits = commits;
        this.commitsPerSecond = commitsPerSecond;
    }

    boolean isBusy() {
        long now = System.nanoTime();
        if (now - lookedAt >= SECOND) {
            long commitsNow = commits.getAsLong();
            double rate = (double) Math.max(0, commitsNow - commitsThen) * SECOND / (now - lookedAt);
            secondsLeft = rate >= commitsPerSecond ? QUIET_SECONDS : Math.max(0, secondsLeft - 1);
            lookedAt = now;
            commitsThen = commitsNow;
        }
        return secondsLeft > 0;
    }
}
