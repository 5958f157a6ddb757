package io.tidewater.postgres.history;

import io.tidewater.base.Environment;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.postgres.slot.SlotLease;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;

/**
 * Ends the sessions through which a standby decoded for a node that has lost the {@link SlotLease}. If that node is frozen,
 * their temporary slots would hold log there without bound.
 */
final class AbandonedLanes {
    private static final Duration PATIENCE = Duration.ofSeconds(10);
    private static final Duration INTERVAL = Duration.ofSeconds(5);

    private final Environment environment;
    private final SourceDatabase standby;
    private final long leadsSinceNanos;
    private long dueNanos;

    /** @param leadsSinceNanos after this node took the lease, and before it opened any lanes */
    AbandonedLanes(SourceDatabase standby, long leadsSinceNanos) {
        this.environment = standby.environment();
        this.standby = standby;
        this.leadsSinceNanos = leadsSinceNanos;
        this.dueNanos = leadsSinceNanos;
    }

    void endIfDue() {
        if (environment.nanoTime() - dueNanos < 0) {
            return;
        }
        dueNanos = environment.nanoTime() + INTERVAL.toNanos();
        try (SourceConnection link = standby.connect(PATIENCE)) {
            // In this order, a delay can only spare a session until the next time.
            Instant now = link.one("SELECT clock_timestamp()", row -> row.getObject(1, OffsetDateTime.class))
                    .toInstant();
            SlotLease.endReaders(
                    link,
                    now.minusNanos(environment.nanoTime() - leadsSinceNanos).toString());
        }
    }
}
