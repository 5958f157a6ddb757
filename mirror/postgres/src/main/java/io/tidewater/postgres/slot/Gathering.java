package io.tidewater.postgres.slot;

import java.time.Duration;

/**
 * Tells the reader of a busy stream when to pause. PostgreSQL sends each row as a packet, which takes four fifths of the
 * sender's time. While nobody reads, the kernel gathers rows into large packets, and the sender is three times as fast.
 */
final class Gathering {
    /** Shorter pauses gain little, and in longer ones the sender's buffer fills. */
    static final Duration PAUSE = Duration.ofMillis(50);

    private static final long WINDOW_MICROS = 500_000;
    private static final int BUSY_MESSAGES = 20_000;

    /** A message that took so much longer than the quickest has not lain in a buffer. */
    private static final long SLACK_MICROS = 2_000;

    /** How far the two clocks may drift apart in a window. */
    private static final long DRIFT_MICROS = 250;

    private long windowMicros;
    private int messages;
    private boolean busy;
    private long leastDelayMicros = Long.MAX_VALUE;

    /** True if the stream is busy, and its reader has caught up. The times are by two clocks that need not agree. */
    boolean pausesAfter(long sentMicros, long receivedMicros) {
        long delay = receivedMicros - sentMicros;
        if (messages++ == 0) {
            windowMicros = receivedMicros;
        } else if (receivedMicros - windowMicros > WINDOW_MICROS) {
            busy = messages > BUSY_MESSAGES;
            leastDelayMicros = busy ? leastDelayMicros + DRIFT_MICROS : delay;
            messages = 0;
        }
        leastDelayMicros = Math.min(leastDelayMicros, delay);
        return busy && delay - leastDelayMicros < SLACK_MICROS;
    }
}
