package io.tidewater.postgres.slot;

import io.tidewater.postgres.connection.SourceConnection;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Tells a catch-up that has stalled from one that is slow. As for a {@link StallWatch}, silence alone proves nothing. But
 * it is a stall if the server is not working for any lane either.
 */
final class LaneWatch {
    private static final int PATIENCE_LOOKS = 5;

    private static final String LANES = """
            FROM pg_replication_slots JOIN pg_stat_activity ON pid = active_pid
            WHERE slot_name ~ '^@mirror@_[0-9]+$' AND usename = current_user""";

    private final AtomicBoolean heard = new AtomicBoolean();
    private int silentLooks;

    /** Something has come, or capture has no room for more. Any thread may call it. */
    void heard() {
        heard.setOpaque(true);
    }

    /** Called every few seconds. */
    boolean hasStalled(SourceConnection primary) {
        boolean isAlive = heard.getAndSet(false)
                || primary.test(
                        "SELECT EXISTS (SELECT %s AND state = 'active' AND wait_event_type IS DISTINCT FROM 'Client')"
                                .formatted(LANES));
        silentLooks = isAlive ? 0 : silentLooks + 1;
        return silentLooks >= PATIENCE_LOOKS;
    }

    /** The server may never learn that their connections were closed, and their slots hold log. */
    static void endLanes(SourceConnection primary) {
        primary.update("SELECT pg_terminate_backend(pid) " + LANES);
    }
}
