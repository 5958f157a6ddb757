package io.tidewater.postgres.install;

import io.tidewater.postgres.connection.SourceConnection;
import java.util.List;

/**
 * Another mirror of the same database. Its guard stops the application just as this one's does, and goes on doing so
 * after its cluster has been forgotten.
 *
 * @param backlog the log that it has not confirmed, in bytes
 * @param usedShare of the nearer of its bounds, or zero if it has no guard
 */
public record OtherMirror(String slot, boolean isRead, long backlog, double usedShare) {
    private static final double WARNING_SHARE = 0.75;

    /** Its settings are taken from their function's text, since running that would hand this role to its owner. */
    public static List<OtherMirror> all(SourceConnection link) {
        return link.query(
                """
                SELECT slot_name, EXISTS (SELECT FROM pg_replication_slots r WHERE active AND starts_with(r.slot_name, s.slot_name)),
                  backlog, CASE WHEN prosrc ~ '"guard": true' THEN greatest(
                    backlog / greatest(1, substring(prosrc FROM '"max_backlog": ([0-9]{1,19})')::numeric),
                    2 * held / greatest(1, held + safe_wal_size) * (safe_wal_size IS NOT NULL)::int) END
                FROM pg_replication_slots s
                  LEFT JOIN (pg_proc JOIN pg_namespace n ON n.oid = pronamespace) ON nspname = slot_name AND proname = 'settings' AND pronargs = 0,
                  pg_wal_lsn_diff(pg_current_wal_lsn(), confirmed_flush_lsn) backlog, pg_wal_lsn_diff(pg_current_wal_lsn(), restart_lsn) held
                WHERE slot_name ~ '^tidewater_[0-9a-f]{12}$' AND slot_name <> '@mirror@' AND database = current_database() AND wal_status <> 'lost'
                ORDER BY 1""", row -> new OtherMirror(row.getString(1), row.getBoolean(2), row.getLong(3), row.getDouble(4)));
    }

    public boolean isNearItsBound() {
        return usedShare > WARNING_SHARE;
    }

    public String describe() {
        return "The slot %1$s of another mirror holds %2$s of log%3$s. %4$s If that mirror is gone for good, run `tidewater postgres uninstall` in its folder, or else SELECT pg_drop_replication_slot('%1$s')."
                .formatted(slot, LogBound.size((double) backlog), isRead ? "" : ", and nobody reads it", effect());
    }

    private String effect() {
        if (usedShare > 1) {
            return "Its guard is refusing the application's writes.";
        }
        return usedShare > 0
                ? "That is %d%% of the bound at which its guard refuses writes.".formatted((int) (100 * usedShare))
                : "That log grows for as long as it is not read.";
    }
}
