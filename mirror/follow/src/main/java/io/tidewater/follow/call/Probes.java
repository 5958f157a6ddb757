package io.tidewater.follow.call;

import io.tidewater.base.peer.QueryPeer.Health;
import java.time.Duration;

/** Judges a peer by how it answers probes, of which one at a time is under way. Times are in nanoseconds. */
final class Probes {
    private static final long GAP = Duration.ofMillis(20).toNanos();

    /** After a pause of this process every answer looks overdue, until it has been read. */
    private static final long SECOND_LOOK = Duration.ofMillis(5).toNanos();

    /** One pause, however long, does not make a peer slow. */
    private static final long MOST_FOR_ONE_SILENCE = Duration.ofMillis(250).toNanos();

    /** Past silences fade to a third in this time. So a peer is slow once it is silent 15% of the time, and until that is 5%. */
    private static final double MEMORY = (double) Duration.ofSeconds(5).toNanos();

    private static final double SLOW_FROM = 0.15 * MEMORY;
    private static final double SLOW_UNTIL = 0.05 * MEMORY;

    private long sentAt;
    private long answeredAt;
    private boolean awaited;
    private boolean overdue;
    private long overdueAt;
    private boolean silent;
    private double silences;
    private boolean slow;
    private long roundTrip;

    Probes(long now) {
        sentAt = now - GAP;
        answeredAt = now;
    }

    /** Whether the caller is to send one now. */
    synchronized boolean begin(long now) {
        if (awaited || now - sentAt < GAP) {
            return false;
        }
        awaited = true;
        sentAt = now;
        return true;
    }

    synchronized void answered(long now) {
        long took = Math.min(now - sentAt, MOST_FOR_ONE_SILENCE);
        silences = silences * Math.exp((answeredAt - now) / MEMORY) + (silent ? took : 0);
        slow = silences > (slow ? SLOW_UNTIL : SLOW_FROM);
        roundTrip = roundTrip == 0 ? took : roundTrip + (took - roundTrip) / 16;
        answeredAt = now;
        awaited = false;
        overdue = false;
        silent = false;
    }

    /** @param patience how long an answer may take */
    synchronized Health health(long now, long patience) {
        if (awaited && now - sentAt > patience) {
            if (!overdue) {
                overdue = true;
                overdueAt = now;
            }
            silent |= now - overdueAt >= SECOND_LOOK;
        }
        return silent ? Health.SILENT : slow ? Health.SLOW : Health.PROMPT;
    }

    synchronized long silentFor(long now) {
        return silent ? now - overdueAt : 0;
    }

    synchronized long roundTrip() {
        return roundTrip;
    }
}
