package io.tidewater.postgres.connection;

import java.io.IOException;
import java.net.SocketException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends a wait for a backend that will never answer. Silence alone proves nothing, so a second connection asks the server
 * what the backend is doing. Only a wait for a lock that somebody holds may last for ever.
 */
final class BackendWatch implements WatchedSockets.Watch {
    private static final Duration PERIOD = Duration.ofSeconds(10);

    private static final Logger LOG = LoggerFactory.getLogger(BackendWatch.class);
    private static final int IDLE_LOOKS = 3;
    private static final Duration LOOK_PATIENCE = Duration.ofSeconds(5);

    /** One that froze in mid-statement looks busy. This doubles whenever it is reached, so that long work is done in the end. */
    private static final AtomicInteger BUSY_LOOKS = new AtomicInteger(60);

    private static final String SERVER_START = "extract(epoch FROM pg_postmaster_start_time())::text";

    private enum Doing {
        NOTHING,
        BLOCKED,
        UNKNOWN
    }

    private record Backend(int pid, String serverStart) {}

    private final SourceDatabase server;
    private final Backend backend;
    private final AtomicInteger mostBusyLooks;
    private int idleLooks;
    private int busyLooks;

    private BackendWatch(SourceDatabase server, Backend backend, AtomicInteger mostBusyLooks) {
        this.server = server;
        this.backend = backend;
        this.mostBusyLooks = mostBusyLooks;
    }

    static void start(SourceDatabase database, SourceConnection link) throws SQLException {
        start(database, link, PERIOD, BUSY_LOOKS);
    }

    static void start(SourceDatabase database, SourceConnection link, Duration period, AtomicInteger mostBusyLooks)
            throws SQLException {
        Backend backend = link.oneVerbatim(
                "SELECT pg_backend_pid(), " + SERVER_START, row -> new Backend(row.getInt(1), row.getString(2)));
        link.watchSilence(period, new BackendWatch(database.only(link.host().toString()), backend, mostBusyLooks));
    }

    @Override
    public void afterSilence(int periods) throws IOException {
        if (periods == 1) {
            idleLooks = 0;
            busyLooks = 0;
        }
        Doing doing = look();
        idleLooks = doing == Doing.NOTHING ? idleLooks + 1 : 0;
        busyLooks = doing == Doing.BLOCKED ? 0 : busyLooks + 1;
        if (busyLooks >= mostBusyLooks.get()) {
            mostBusyLooks.set(2 * busyLooks);
            throw giveUp("has long been silent");
        } else if (idleLooks >= IDLE_LOOKS) {
            throw giveUp("neither works nor answers");
        }
    }

    private Doing look() {
        try (SourceConnection other = server.connect(LOOK_PATIENCE)) {
            // One address may lead to several standbys.
            return other.one(
                    """
                    SELECT CASE WHEN %s <> ? THEN 'UNKNOWN'
                      WHEN wait_event_type = 'Lock' AND pg_blocking_pids(pid) <> '{}' THEN 'BLOCKED'
                      WHEN a.pid IS NULL OR wait_event_type = 'Lock' OR wait_event IN ('ClientRead', 'ClientWrite', 'WalSenderWriteData')
                      THEN 'NOTHING' ELSE 'UNKNOWN' END
                    FROM (VALUES (?::int)) awaited(pid) LEFT JOIN pg_stat_activity a USING (pid)""".formatted(SERVER_START),
                    row -> Doing.valueOf(row.getString(1)),
                    backend.serverStart,
                    backend.pid);
        } catch (DatabaseException _) {
            return Doing.UNKNOWN;
        }
    }

    /** If the backend ever wakes, it must let go of its locks and slots, and not run what it was sent. */
    private IOException giveUp(String symptom) {
        String reason = "PostgreSQL's process %d %s, so its connection is given up.".formatted(backend.pid, symptom);
        LOG.warn("{}", reason);
        try (SourceConnection other = server.connect(LOOK_PATIENCE)) {
            other.update("""
                    SELECT pg_terminate_backend(pid) FROM pg_stat_activity
                    WHERE pid = ? AND %s = ? AND usename = current_user AND application_name = current_setting('application_name')""".formatted(SERVER_START), backend.pid, backend.serverStart);
        } catch (DatabaseException e) {
            LOG.debug("Cannot end the process", e);
        }
        return new SocketException(reason);
    }
}
