package io.tidewater.postgres.install;

import io.tidewater.postgres.connection.SourceConnection;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;

/** The transactions that users have open in this database. */
final class OpenTransactions {
    private static final Duration POLL = Duration.ofMillis(20);
    private static final int POLLS_PER_REPORT = 250;

    private record Transaction(int process, String id) {}

    private OpenTransactions() {}

    /**
     * Returns once those that are open now have ended.
     *
     * @param onWait gets their processes every few seconds
     */
    static void outlast(SourceConnection link, IntConsumer onWait) {
        Set<Transaction> open = new HashSet<>(present(link));
        for (int poll = 1; !open.isEmpty(); poll++) {
            if (poll % POLLS_PER_REPORT == 0) {
                open.forEach(transaction -> onWait.accept(transaction.process()));
            }
            link.environment().sleep(POLL);
            open.retainAll(present(link));
        }
    }

    private static List<Transaction> present(SourceConnection link) {
        return link.query("""
                SELECT pid, virtualxid FROM pg_locks JOIN pg_stat_activity USING (pid)
                WHERE virtualxid = virtualtransaction AND datname = current_database() AND usesysid IS NOT NULL
                  AND pid <> pg_backend_pid()""", row -> new Transaction(row.getInt(1), row.getString(2)));
    }
}
