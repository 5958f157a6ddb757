package io.tidewater.postgres.slot;

import io.tidewater.base.RetryPolicy;
import io.tidewater.base.UserError;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.connection.SourceDatabase;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * The state of the mirror's replication slot.
 *
 * @param confirmed the place in the log before which PostgreSQL will send no commit
 * @param restartPoint where decoding must begin, and so the oldest log that PostgreSQL keeps for the slot
 * @param lost whether PostgreSQL has dropped log that the slot needs
 * @param bytesUntilLost how much more log may be written before it does, if it has a limit
 */
public record SlotState(long confirmed, long restartPoint, boolean active, boolean lost, OptionalLong bytesUntilLost) {
    private static final RetryPolicy UNTIL_RELEASED =
            RetryPolicy.every(Duration.ofMillis(50)).atMost(100);

    public static Optional<SlotState> find(SourceConnection link) {
        return link
                .query(
                        """
                        SELECT confirmed_flush_lsn - '0/0', active, wal_status = 'lost' OR confirmed_flush_lsn IS NULL, safe_wal_size,
                          restart_lsn - '0/0'
                        FROM pg_replication_slots WHERE slot_name = '@mirror@'
                        """,
                        row -> new SlotState(
                                row.getLong(1),
                                row.getLong(5),
                                row.getBoolean(2),
                                row.getBoolean(3),
                                row.getObject(4) == null ? OptionalLong.empty() : OptionalLong.of(row.getLong(4))))
                .stream()
                .findFirst();
    }

    /** Gives a reader that has just gone a moment to let go of the slot. */
    public static Optional<SlotState> findUnused(SourceConnection link) {
        Optional<SlotState> slot = UNTIL_RELEASED.poll(
                link.environment(),
                () -> find(link),
                found -> found.filter(SlotState::active).isEmpty());
        if (slot.filter(SlotState::active).isPresent()) {
            throw new UserError(link.named("Another process is reading the replication slot @mirror@."));
        }
        return slot;
    }

    /** Waits for the transactions that are now writing to end, and returns where the new slot starts. */
    public static long createAnew(SourceConnection link) {
        drop(link);
        return link.number("SELECT lsn - '0/0' FROM pg_create_logical_replication_slot('@mirror@', 'pgoutput')");
    }

    /** From version 17, lets standbys keep a copy of the slot, so that a failover need not cost a copy of every table. */
    public static void allowFailover(SourceConnection link, SourceDatabase database) {
        if (link.test(
                "SELECT EXISTS (SELECT FROM pg_replication_slots s WHERE slot_name = '@mirror@' AND to_json(s) ->> 'failover' = 'false')")) {
            try (SourceConnection replication = database.connectForReplication(Map.of())) {
                replication.run(link.named("ALTER_REPLICATION_SLOT @mirror@ (FAILOVER true)"));
            }
        }
    }

    /** Reads the log up to a place. The slot's restart point follows only through what was confirmed before. */
    public static void advance(SourceConnection link, String slot, long place) {
        link.update("SELECT pg_replication_slot_advance(?::name, '0/0'::pg_lsn + ?::bigint)", link.named(slot), place);
    }

    /** Returns whether there was a slot. */
    public static boolean drop(SourceConnection link) {
        boolean exists = findUnused(link).isPresent();
        if (exists) {
            link.update("SELECT pg_drop_replication_slot('@mirror@')");
        }
        return exists;
    }

    /** How many more slots the server has room for. */
    public static long free(SourceConnection link) {
        return link.number("SELECT current_setting('max_replication_slots')::int - count(*) FROM pg_replication_slots");
    }

    /** The end of the log that is on disk. */
    public static long endOfLog(SourceConnection link) {
        return link.number("SELECT pg_current_wal_flush_lsn() - '0/0'");
    }
}
