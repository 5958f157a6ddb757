package io.tidewater.postgres.copy;

import io.tidewater.postgres.database.Link;
import java.util.Arrays;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A snapshot that an open transaction has exported, and which transactions it sees.
 *
 * @param endOfLog every commit that it sees ends at or before this place
 */
record CopySnapshot(String name, long oldestRunning, long firstUnstarted, Set<Integer> running, long endOfLog) {
    static CopySnapshot export(Link link) {
        return link.one(
                """
                SELECT pg_export_snapshot(), pg_snapshot_xmax(s)::text::bigint,
                  ARRAY(SELECT pg_snapshot_xip(s)::text::bigint), pg_current_wal_insert_lsn() - '0/0',
                  pg_snapshot_xmin(s)::text::bigint
                FROM pg_current_snapshot() s
                """,
                row -> new CopySnapshot(
                        row.getString(1),
                        row.getLong(5),
                        row.getLong(2),
                        Arrays.stream((Long[]) row.getArray(3).getArray())
                                .map(Long::intValue)
                                .collect(Collectors.toSet()),
                        row.getLong(4)));
    }

    /**
     * The transaction from which on rows count as later than this snapshot. Rows carry only the low half of its id.
     * Until ids near their first wrap, no row that the snapshot saw passes for later; after that, no later row for seen.
     */
    long horizon() {
        return firstUnstarted <= Integer.MAX_VALUE ? firstUnstarted : oldestRunning;
    }

    /** For a transaction that committed. The log has only the low half of its id, so ids are compared on a circle. */
    boolean sees(int transaction) {
        return transaction - (int) firstUnstarted < 0 && !running.contains(transaction);
    }
}
