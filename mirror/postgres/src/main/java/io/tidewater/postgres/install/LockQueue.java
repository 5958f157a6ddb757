package io.tidewater.postgres.install;

import io.tidewater.postgres.connection.DatabaseException;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.connection.SourceConnections;
import java.util.Optional;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The queue for a lock that is taken again as soon as it is free, so that only those who keep their place ever get it.
 * Waiting in it holds up nobody.
 */
public final class LockQueue {
    private static final Logger LOG = LoggerFactory.getLogger(LockQueue.class);

    private final String statement;

    private LockQueue(String statement) {
        this.statement = statement;
    }

    /** For reading a table. Empty unless someone keeps its readers out. */
    static Optional<LockQueue> ofTable(SourceConnection link, long table) {
        return link.query("""
                SELECT @mirror@.holding_statement(id) FROM CAST(? AS oid) id
                WHERE @mirror@.obstacle(id) IS NULL AND has_table_privilege(id, 'SELECT')
                  AND EXISTS (SELECT FROM pg_locks WHERE relation = id AND mode = 'AccessExclusiveLock')""", row -> new LockQueue(row.getString(1)), table).stream()
                .findFirst();
    }

    /** For changing the publication. Empty while that is free. */
    public static Optional<LockQueue> ofPublication(SourceConnection link) {
        return link.query("""
                SELECT format('LOCK TABLE %s IN SHARE UPDATE EXCLUSIVE MODE', relation::regclass) FROM pg_locks
                WHERE relation = '@mirror@.publication_lock'::regclass AND mode = 'ShareUpdateExclusiveLock'
                  AND database = (SELECT oid FROM pg_database WHERE datname = current_database())""", row -> new LockQueue(row.getString(1))).stream().findFirst();
    }

    /** Does the work under the lock, on a connection of its own. Returns false, after a rest, if that has failed. */
    boolean pass(SourceConnections links, Consumer<SourceConnection> work) {
        try (SourceConnection link = links.connect()) {
            Announcer.setUp(link);
            // This try fills the session's caches. Reading the catalog would leave it waiting with a snapshot, which
            // holds back vacuum and CREATE INDEX CONCURRENTLY.
            var _ = Announcer.gotLocks(() -> link.run("BEGIN; SET LOCAL lock_timeout = '1ms'; " + statement));
            link.run("ROLLBACK; SET client_connection_check_interval = '1s'");
            link.run("BEGIN; SET LOCAL lock_timeout = 0; %s; %s".formatted(statement, Installation.SHORT_LOCK_WAITS));
            work.accept(link);
            link.run("COMMIT");
            return true;
        } catch (DatabaseException e) {
            LOG.info("Capture has lost its place in the queue for a lock. {}", e.getMessage());
            links.database().environment().sleep(Installation.REST_AFTER_LOCK_WAIT);
            return false;
        }
    }
}
