package io.tidewater.postgres.read;

import io.tidewater.pgsql.lexer.Quoting;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.connection.SourceConnections;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.postgresql.replication.LogSequenceNumber;

/**
 * The snapshot of a new slot, which is the only kind that holds exactly the commits up to a place in the log.
 *
 * <p>Before 15.20, 16.16, 17.12 and 18.7, it counts a transaction as finished as soon as its commit is in the log.
 * Reading one of that transaction's rows before PostgreSQL has marked it as committed stamps the row as aborted, for
 * every session and for good. So nothing is read under it, not even the catalog, until all such transactions have ended.
 */
public final class SlotSnapshot {
    private static final Duration POLL = Duration.ofMillis(20);

    /** It reads no table. A transaction gives up the lock on its id last of all. */
    private static final String RUNNING = """
            SELECT transactionid::text::bigint FROM pg_lock_status()
            WHERE locktype = 'transactionid' AND mode = 'ExclusiveLock' AND granted""";

    private SlotSnapshot() {}

    /**
     * Begins a transaction on the link, once those that are now writing have ended, and returns its place in the log.
     *
     * @param links closing them from another thread ends the wait
     */
    public static long begin(SourceConnection link, SourceConnections links) {
        long endOfLog = adopt(link, links);
        VisibleTransactions snapshot = VisibleTransactions.of(link);
        while (link.query(RUNNING, row -> (int) row.getLong(1)).stream().anyMatch(snapshot::sees)) {
            link.environment().sleep(POLL);
        }
        return endOfLog;
    }

    private static long adopt(SourceConnection link, SourceConnections links) {
        try (SourceConnection replication = links.connectForReplication(Map.of())) {
            String slot = "@mirror@_verify_" + link.number("SELECT pg_backend_pid()");
            List<String> created = replication.one(
                    "CREATE_REPLICATION_SLOT " + slot + " TEMPORARY LOGICAL pgoutput (SNAPSHOT 'export')",
                    row -> List.of(row.getString("consistent_point"), row.getString("snapshot_name")));
            link.run("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET TRANSACTION SNAPSHOT "
                    + Quoting.literal(created.getLast()));
            return LogSequenceNumber.valueOf(created.getFirst()).asLong();
        }
    }
}
