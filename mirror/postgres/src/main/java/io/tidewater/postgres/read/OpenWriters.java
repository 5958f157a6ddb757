package io.tidewater.postgres.read;

import com.google.common.primitives.Longs;
import io.tidewater.postgres.connection.SourceConnection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The transactions that were writing to a table at some moment. A commit can be in the log and not yet be visible, and
 * a transaction that began before its table was published leaves no events. Once these have ended, every snapshot sees
 * all that the stream had brought by that moment, and all that it will never bring.
 */
public final class OpenWriters {
    private static final String HOLDING_LOCKS = """
            SELECT DISTINCT virtualtransaction, relation::bigint FROM pg_locks
            WHERE locktype = 'relation' AND relation = ANY (?::bigint[]::oid[]) AND granted
              AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
              AND mode IN ('RowExclusiveLock', 'AccessExclusiveLock')
            """;

    private final long[] leaves;
    private final Set<String> open;

    public OpenWriters(SourceConnection link, List<Long> leaves) {
        this.leaves = Longs.toArray(leaves);
        this.open = new HashSet<>(present(link));
    }

    /** Those of these leaves that have any now. */
    public static Set<Long> among(SourceConnection link, List<Long> leaves) {
        return Set.copyOf(link.query(HOLDING_LOCKS, row -> row.getLong(2), Longs.toArray(leaves)));
    }

    public boolean haveEnded(SourceConnection link) {
        if (!open.isEmpty()) {
            open.retainAll(present(link));
        }
        return open.isEmpty();
    }

    private List<String> present(SourceConnection link) {
        return link.query(HOLDING_LOCKS, row -> row.getString(1), leaves);
    }
}
