package io.tidewater.postgres.history;

import io.tidewater.postgres.connection.DatabaseException;
import io.tidewater.postgres.connection.Server;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.connection.SourceDatabase;
import java.time.Duration;
import java.util.List;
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

    /** By then, a standby that the address names has lost the slot, and has told the primary. */
    private static final Duration FEEDBACK_GRACE = GRACE.plusSeconds(15);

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

    /**
     * Looks at the primary once, for a standby that the address may not name. Its feedback shows a slot that has stood still since
     * before capture came to this server, but not which. Without feedback, PostgreSQL 16 and later soon give such a slot up.
     */
    Optional<String> seenFromPrimary() {
        if (followed.run().number() == 1) {
            return Optional.empty();
        }
        try (SourceConnection primary = database.only(host).connect(PATIENCE)) {
            List<String> feeding = primary.query("""
                    SELECT slot_name FROM pg_replication_slots WHERE slot_type = 'physical' AND active AND age(catalog_xmin) > ALL (
                      SELECT age(catalog_xmin) FROM pg_replication_slots WHERE slot_type = 'logical' AND catalog_xmin IS NOT NULL
                      UNION ALL SELECT age(xmin) FROM pg_proc WHERE oid = to_regproc('@mirror@.history')) ORDER BY 1""", row -> row.getString(1));
            if (feeding.isEmpty()) {
                forget();
            }
            return feeding.stream()
                    .findFirst()
                    .filter(_ -> database.environment().nanoTime() - noneAtNanos > FEEDBACK_GRACE.toNanos())
                    .map(slot ->
                            "The standby that uses the slot %s keeps log for a slot which nothing has moved since the last promotion. If that is %s, drop it there, or add that host to the source's address."
                                    .formatted(slot, database.name()));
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
