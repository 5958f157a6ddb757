package io.tidewater.postgres.slot;

import io.tidewater.base.Environment;
import io.tidewater.base.RetryPolicy;
import io.tidewater.postgres.connection.DatabaseException;
import io.tidewater.postgres.connection.SourceConnection;
import java.time.Duration;

/**
 * Writes the records at which decoding can restart. PostgreSQL itself writes one only every 15 seconds, and each
 * reading of the slot first goes through all log since the one before.
 */
public final class RestartPoints {
    private static final long BYTES_BETWEEN_SLOTS = 64 << 20;

    private static final RetryPolicy UNTIL_ENDED =
            RetryPolicy.every(Duration.ofMillis(5)).atMost(20);

    /** A failure leaves a line in the server's log, and means that a long transaction holds every restart point back. */
    private static final Duration REST_AFTER_FAILURE = Duration.ofSeconds(2);

    private final Environment environment;
    private final SourceConnection link;
    private final boolean hasFunction;
    private long marked;
    private long restingUntilNanos;

    public RestartPoints(SourceConnection link) {
        this.environment = link.environment();
        this.restingUntilNanos = environment.nanoTime();
        this.link = link;
        this.hasFunction = link.test(
                "SELECT coalesce(has_function_privilege(to_regproc('pg_log_standby_snapshot'), 'EXECUTE'), false)");
        this.marked = SlotState.endOfLog(link);
    }

    public void mark(long endOfLog) {
        if (hasFunction) {
            link.run("SELECT pg_log_standby_snapshot()");
        } else if (endOfLog - marked > BYTES_BETWEEN_SLOTS && SlotState.free(link) > 1) {
            marked = endOfLog;
            createBriefSlot();
        }
    }

    /**
     * Lets decoding restart just before the present end of the log. That takes two records: the second tells that the
     * transactions which were open at the first have ended. Creating a slot writes both.
     */
    public void markNow() {
        if (hasFunction) {
            link.run("SELECT pg_log_standby_snapshot()");
            long later = link.number("SELECT pg_current_xact_id()::text::bigint");
            var _ = UNTIL_ENDED.poll(
                    environment,
                    () -> link.number("SELECT pg_snapshot_xmin(pg_current_snapshot())::text::bigint"),
                    oldest -> oldest >= later);
            link.run("SELECT pg_log_standby_snapshot()");
        } else if (environment.nanoTime() - restingUntilNanos >= 0 && SlotState.free(link) > 1) {
            createBriefSlot();
        }
    }

    /** Creating a slot writes such a record, on every version and for every role that can read the log. */
    private void createBriefSlot() {
        try {
            link.update("""
                    SELECT set_config('lock_timeout', '100ms', true),
                      pg_drop_replication_slot((pg_create_logical_replication_slot(('@mirror@_' || pg_backend_pid())::name, 'pgoutput', true)).slot_name)
                    """);
        } catch (DatabaseException e) {
            // It waits for open transactions only after it has written the record.
            if (!e.isLockFailure() && !e.isOutOfSlots()) {
                throw e;
            }
            restingUntilNanos = environment.nanoTime() + REST_AFTER_FAILURE.toNanos();
        }
    }
}
