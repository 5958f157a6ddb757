package io.tidewater.postgres.slot;

import io.tidewater.postgres.connection.SourceConnection;

/** Follows the oldest open transaction that has written, since every new reading must decode all log from its start. */
final class OldestWriter {
    private long transaction;
    private long firstSeenAt;

    /** How much log has been written since a look first found it the oldest. */
    long heldBytes(SourceConnection primary, long endOfLog) {
        long oldest = primary.number("SELECT pg_snapshot_xmin(pg_current_snapshot())::text::bigint");
        if (oldest != transaction) {
            transaction = oldest;
            firstSeenAt = endOfLog;
        }
        return endOfLog - firstSeenAt;
    }
}
