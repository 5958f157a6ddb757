package io.tidewater.postgres.history;

import io.tidewater.postgres.connection.DatabaseException;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.connection.SourceDatabase;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * Moves a standby's copy of the slot once that standby has stopped synchronizing slots. The copy would hold log without
 * bound, and PostgreSQL lets nobody drop it.
 */
final class SyncedSlot {
    private static final Duration PATIENCE = Duration.ofSeconds(10);
    private static final Duration INTERVAL = Duration.ofSeconds(5);

    /** The standby keeps that much log anyway. */
    private static final String IS_LEFT_BEHIND = """
            SELECT EXISTS (SELECT FROM pg_replication_slots s
              WHERE slot_name = '@mirror@' AND to_json(s) ->> 'synced' = 'true' AND pg_is_in_recovery()
                AND current_setting('sync_replication_slots', true) = 'off'
                AND pg_last_wal_replay_lsn() - restart_lsn > pg_size_bytes(current_setting('max_wal_size')))""";

    private final SourceDatabase database;
    private final String primaryHost;
    private final String host;

    private long dueNanos;
    private Optional<String> problem = Optional.empty();

    SyncedSlot(SourceDatabase database, String primaryHost, String host) {
        this.database = database;
        this.primaryHost = primaryHost;
        this.host = host;
        this.dueNanos = database.environment().nanoTime();
    }

    /** Returns a problem if the slot should move but cannot. */
    Optional<String> moveIfDue() {
        if (database.environment().nanoTime() - dueNanos >= 0) {
            dueNanos = database.environment().nanoTime() + INTERVAL.toNanos();
            try (SourceConnection standby = database.only(host).connect(PATIENCE)) {
                problem = standby.test(IS_LEFT_BEHIND) ? move(standby).map(this::describe) : Optional.empty();
            }
        }
        return problem;
    }

    /** Returns why it has not. PostgreSQL synchronizes all slots or none, and new copies of others' would be left behind too. */
    private Optional<String> move(SourceConnection standby) {
        try (SourceConnection primary = database.only(primaryHost).connect(PATIENCE)) {
            if (!slots(standby, "synced").containsAll(slots(primary, "failover"))) {
                return Optional.of("Capture would have to copy other slots too.");
            }
            standby.run("SELECT pg_sync_replication_slots()");
            return Optional.empty();
        } catch (DatabaseException e) {
            return Optional.of(String.valueOf(e.getMessage()));
        }
    }

    private static List<String> slots(SourceConnection link, String condition) {
        return link.query("SELECT slot_name FROM pg_replication_slots WHERE " + condition, row -> row.getString(1));
    }

    private String describe(String reason) {
        return "The standby at %s keeps log for its copy of the slot %s, which nothing moves. Set sync_replication_slots = on there. %s"
                .formatted(host, database.name(), reason);
    }
}
