package io.tidewater.postgres.history;

import io.tidewater.postgres.connection.DatabaseException;
import io.tidewater.postgres.connection.Server;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.connection.SourceDatabase;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drops the slot that a former primary keeps when it becomes a standby. Nothing moves that slot, so it would hold log
 * without bound, and stand in the way of a synchronized copy.
 */
final class LeftSlot {
    private static final Logger LOG = LoggerFactory.getLogger(LeftSlot.class);
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    /** A failover manager that keeps the slot for the next promotion has moved it past the last one by then. */
    private static final Duration GRACE = Duration.ofSeconds(30);

    private final SourceDatabase database;
    private final Server followed;
    private final String host;
    private @Nullable String fork;
    private long noneAtNanos;

    LeftSlot(SourceDatabase database, Server followed, String host) {
        this.database = database;
        this.followed = followed;
        this.host = host;
        forget();
    }

    /** The grace starts anew, as after the host was away. */
    void forget() {
        noneAtNanos = database.environment().nanoTime();
    }

    /** Looks at the standby once, and returns a problem if the slot should go but cannot. */
    Optional<String> dropIfDue() {
        if (followed.run().number() == 1) {
            return Optional.empty();
        }
        try (SourceConnection standby = database.only(host).connect(PATIENCE)) {
            if (!standby.test("""
                    SELECT EXISTS (SELECT FROM pg_replication_slots s, CAST(? AS pg_lsn) fork
                      WHERE slot_name = '@mirror@' AND NOT active AND to_json(s) ->> 'synced' IS DISTINCT FROM 'true'
                        AND confirmed_flush_lsn <= fork AND pg_is_in_recovery() AND pg_last_wal_replay_lsn() > fork)""", fork())) {
                forget();
                return Optional.empty();
            }
            boolean isDue = database.environment().nanoTime() - noneAtNanos > GRACE.toNanos()
                    || standby.test("SELECT current_setting('sync_replication_slots', true) IS NOT DISTINCT FROM 'on'");
            return isDue ? drop(standby) : Optional.empty();
        }
    }

    private Optional<String> drop(SourceConnection standby) {
        try {
            standby.update("SELECT pg_drop_replication_slot('@mirror@') WHERE pg_is_in_recovery()");
            LOG.info("Dropped the slot that {} had kept from before the last promotion", host);
            return Optional.empty();
        } catch (DatabaseException e) {
            return Optional.of("The standby at %s keeps log for the slot %s, which nothing moves. Drop it there. %s"
                    .formatted(host, database.name(), e.getMessage()));
        }
    }

    /** Where the followed timeline began. */
    private String fork() {
        if (fork == null) {
            try (SourceConnection primary = database.only(followed.host()).connectForReplication(Map.of())) {
                String history = primary.query(
                                "TIMELINE_HISTORY " + followed.run().number(), row -> row.getString(2))
                        .getFirst();
                fork = history.strip().lines().toList().getLast().split("\t", 3)[1];
            }
        }
        return fork;
    }
}
