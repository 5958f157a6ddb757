package io.tidewater.postgres.slot;

import io.tidewater.postgres.connection.SourceConnection;
import java.time.Duration;

/** Follows the oldest open transaction that has written. Every new reading must decode all log since its first write. */
final class OldestWriter {
    private static final Duration LONG = Duration.ofSeconds(2);

    /** @param since the end of the log when it was first seen */
    record Sighting(long transaction, long since, long nanos) {}

    private final long longBytes;
    private volatile Sighting oldest = new Sighting(0, 0, 0);

    OldestWriter(long longBytes) {
        this.longBytes = longBytes;
    }

    Sighting look(SourceConnection primary) {
        long transaction = primary.number("SELECT pg_snapshot_xmin(pg_current_snapshot())::text::bigint");
        if (transaction != oldest.transaction()) {
            oldest = new Sighting(
                    transaction,
                    SlotState.endOfLog(primary),
                    primary.environment().nanoTime());
        }
        return oldest;
    }

    /** Whether it has been open for long, and makes a reading from this place costly. */
    boolean holdsBack(SourceConnection primary, long place) {
        Sighting seen = look(primary);
        return place - seen.since() > longBytes && primary.environment().nanoTime() - seen.nanos() > LONG.toNanos();
    }
}
