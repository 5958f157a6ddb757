package io.tidewater.engine.admission;

import java.time.Duration;

/** Which of one session's last 32 answered queries of tables were small, and whether it has had time to spare. Only its own thread uses it. */
public final class RecentQueries {
    /** Longer than a load generator waits for its other clients to log in. */
    private static final long SPARE_NANOS = Duration.ofSeconds(10).toNanos();

    /** A client that waits for each answer pauses too, for the round trip. */
    private static final int BUSY_WEIGHT = 2;

    /** Few, since a large tenant may come to have most of a portal's queries. */
    static final int LEAST_SMALL = 4;

    /** A bit for each. */
    private int small;

    private long spareNanos;
    private long idleSinceNanos;

    public RecentQueries(long nowNanos) {
        idleSinceNanos = nowNanos;
    }

    public void add(RunningQuery answered) {
        small = (small << 1) | (answered.hasProvedSmall() ? 1 : 0);
    }

    public void noteBusy(long startNanos, long endNanos) {
        if (spareNanos < SPARE_NANOS) {
            spareNanos = Math.max(0, spareNanos + startNanos - idleSinceNanos - BUSY_WEIGHT * (endNanos - startNanos));
        }
        idleSinceNanos = endNanos;
    }

    public Traffic traffic() {
        if (Integer.bitCount(small) < LEAST_SMALL) {
            return Traffic.COSTLY;
        }
        return spareNanos < SPARE_NANOS ? Traffic.SMALL : Traffic.POOLED;
    }
}
