package io.tidewater.follow;

import io.tidewater.base.Environment;
import java.time.Duration;

/**
 * A node dozes once it has had no read and no changed row for a while, and then asks the store less often. The read that wakes it
 * first looks for itself, so no reader sees older data for that. See journal/idle-requests.md.
 */
final class Doze {
    static final Duration AFTER = Duration.ofSeconds(30);

    /** With the 1.3 s until an idle source's sign of life is served, it keeps the lag that the node reports under two. */
    static final Duration PERIOD = Duration.ofMillis(400);

    private final Environment environment;
    private volatile boolean wasRead;
    private volatile boolean isOn;
    private long knownRows;
    private long activeNanos;
    private long polledNanos;

    Doze(Environment environment) {
        this.environment = environment;
        activeNanos = environment.nanoTime();
    }

    boolean isOn() {
        return isOn;
    }

    /** For every read, once it has looked if it had to. */
    void wake() {
        // Most reads write nothing that other cores would have to fetch.
        if (!wasRead || isOn) {
            wasRead = true;
            isOn = false;
        }
    }

    /**
     * Whether to leave out one of the frequent polls of the metalog. For the one thread that makes those.
     *
     * @param rows how many it has published so far
     */
    boolean skipsPoll(long rows) {
        long now = environment.nanoTime();
        if (wasRead || rows != knownRows) {
            wasRead = false;
            knownRows = rows;
            activeNanos = now;
        }
        isOn = now - activeNanos >= AFTER.toNanos();
        if (isOn && now - polledNanos < PERIOD.toNanos()) {
            return true;
        }
        polledNanos = now;
        return false;
    }
}
