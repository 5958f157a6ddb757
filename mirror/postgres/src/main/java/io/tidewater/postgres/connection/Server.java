package io.tidewater.postgres.connection;

import io.tidewater.postgres.history.Trace;
import io.tidewater.postgres.slot.SlotState;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.Optional;

/**
 * A primary, as one connection found it.
 *
 * @param host the one of the URL's hosts that led to it
 * @param readOnly whether its transactions are so by default, which is one way to fence it
 */
public record Server(String host, Run run, boolean readOnly, long endOfLog, boolean hasSlot, Trace trace) {
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    /**
     * A server's time as a primary, from one start to the next. It writes one history.
     *
     * @param timeline the system's identifier and the timeline's number, which each promotion raises
     */
    public record Run(String timeline, String started) {
        /** Whether the other is a timeline of the same system with a higher number. */
        public boolean precedes(String other) {
            return other.startsWith(timeline.substring(0, timeline.indexOf('/') + 1)) && timeline.compareTo(other) < 0;
        }

        public long startedMicros() {
            return new BigDecimal(started).movePointRight(6).longValue();
        }

        /** The timeline's. */
        public long number() {
            return Long.parseLong(timeline.substring(timeline.indexOf('/') + 1), 16);
        }

        /** Empty on a standby. */
        public static Optional<Run> of(SourceConnection link) {
            return link.query("""
                            SELECT system_identifier || '/' || left(pg_walfile_name(pg_current_wal_lsn()), 8),
                              extract(epoch FROM pg_postmaster_start_time())::text
                            FROM pg_control_system() WHERE NOT pg_is_in_recovery()""", row -> new Run(row.getString(1), row.getString(2))).stream()
                    .findFirst();
        }
    }

    /** Opens a new connection, since an open one does not move with an address. Empty if the host is a standby. */
    public static Optional<Server> at(SourceDatabase database, String host) {
        try (SourceConnection link = database.only(host).connect(PATIENCE)) {
            return Run.of(link)
                    .map(run -> new Server(
                            host,
                            run,
                            link.test(
                                    "SELECT reset_val::bool FROM pg_settings WHERE name = 'default_transaction_read_only'"),
                            SlotState.endOfLog(link),
                            SlotState.find(link).isPresent(),
                            Trace.find(link)));
        }
    }
}
