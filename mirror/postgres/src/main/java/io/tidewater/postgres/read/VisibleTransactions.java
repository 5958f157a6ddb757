package io.tidewater.postgres.read;

import io.tidewater.postgres.connection.SourceConnection;
import java.util.Arrays;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Which transactions a snapshot of the database sees.
 *
 * @param endOfLog every commit that it sees ends at or before this place
 */
public record VisibleTransactions(long oldestRunning, long firstUnstarted, Set<Integer> running, long endOfLog) {
    /** That of the link's transaction. */
    public static VisibleTransactions of(SourceConnection link) {
        return link.oneVerbatim(
                """
                SELECT pg_snapshot_xmin(s)::text::bigint, pg_snapshot_xmax(s)::text::bigint,
                  ARRAY(SELECT pg_snapshot_xip(s)::text::bigint), pg_current_wal_insert_lsn() - '0/0'
                FROM pg_current_snapshot() s
                """,
                row -> new VisibleTransactions(
                        row.getLong(1),
                        row.getLong(2),
                        Arrays.stream((Long[]) row.getArray(3).getArray())
                                .map(Long::intValue)
                                .collect(Collectors.toSet()),
                        row.getLong(4)));
    }

    /** Lets other connections take the link's snapshot, under the returned name, while its transaction is open. */
    public static String export(SourceConnection link) {
        return link.one("SELECT pg_export_snapshot()", row -> row.getString(1));
    }

    /** For a transaction that committed. In a slot's snapshot the oldest running one may lie past the first unstarted. */
    public boolean sees(int transaction) {
        return widen(transaction) < Math.max(oldestRunning, firstUnstarted) && !running.contains(transaction);
    }

    /** The log has only the low half of a transaction's id. */
    public long widen(int transaction) {
        int distance = transaction - (int) firstUnstarted;
        return firstUnstarted + distance;
    }

    /**
     * The condition that a row was written by one of so many transactions. Rows too have only the low half of the id, so
     * one from before a wraparound may meet it as well.
     */
    public static String writtenBy(long first, long count) {
        return "(xmin::text::bigint - %d) & 4294967295 < %d".formatted(first, count);
    }
}
