package io.tidewater.companion;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.collect.Iterables;
import io.micrometer.core.instrument.Counter;
import io.tidewater.base.NodeContext;
import io.tidewater.base.PostgresPrograms;
import io.tidewater.base.Settings;
import io.tidewater.companion.schema.Declined;
import io.tidewater.companion.server.Limits;
import io.tidewater.companion.server.Server;
import io.tidewater.companion.server.Workspace;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The PostgreSQL beside one query node. It starts when a statement first needs it, and again if it has ended.
 *
 * <p>A statement borrows a {@link Workspace} that only its user has had. Any thread may call.
 */
public final class Companion implements AutoCloseable {
    private static final Duration BETWEEN_SEARCHES = Duration.ofSeconds(5);

    private final String programsSetting;
    private final Limits limits;
    private final LoadingCache<Integer, Optional<PostgresPrograms>> programs;
    private final Semaphore holders;
    private final AtomicLong spoolRoom;
    private final Counter starts;
    private final Counter runs;

    /** The one that was used last comes first. */
    private final Deque<Workspace> idle = new ArrayDeque<>();

    private @Nullable Server server;
    private boolean closed;

    public Companion(NodeContext context) {
        programsSetting = context.get(Settings.COMPANION_PROGRAMS);
        limits = Limits.of(context);
        programs = Caffeine.newBuilder()
                .expireAfterWrite(BETWEEN_SEARCHES)
                .build(version -> PostgresPrograms.find(programsSetting, version));
        holders = new Semaphore(limits.holders());
        spoolRoom = new AtomicLong(limits.spillBytes());
        starts = context.metrics().counter("companion_starts", "Starts of the companion.");
        runs = context.metrics().counter("companion_runs", "Statements that the companion ran.");
    }

    public boolean isOn() {
        return !programsSetting.equals("off");
    }

    Limits limits() {
        return limits;
    }

    void noteRun() {
        runs.increment();
    }

    /** For a result, or the data of a COPY. */
    public Spool newSpool() {
        return new Spool(limits.spillBytesOfOne(), spoolRoom);
    }

    /** Versions differ in their answers, so it must have the source's. */
    synchronized Server server(int version) {
        if (closed) {
            throw new PgException(SqlState.ADMIN_SHUTDOWN, "the query node is stopping");
        } else if (server == null || server.hasEnded() || server.version() != version) {
            PostgresPrograms found = programs.get(version)
                    .orElseThrow(() -> new Declined(
                            "the query node lacks the programs of PostgreSQL %d. Install the package postgresql-%<d there, or name their folder in the setting companion.programs"
                                    .formatted(version)));
            endServer();
            server = new Server(found, limits);
            starts.increment();
        }
        return server;
    }

    /** Lets a session keep its workspace, until it runs what this returns. */
    Runnable hold() {
        if (!holders.tryAcquire()) {
            throw new PgException(
                            SqlState.TOO_MANY_CONNECTIONS,
                            "%d sessions of this query node have temporary tables already".formatted(limits.holders()))
                    .withHint("End some of them, or raise the setting companion.temp_sessions.");
        }
        return holders::release;
    }

    Workspace borrow(Workspace.Key key, Runnable check) {
        return takeIdle(key).orElseGet(() -> key.server().open(key.template(), key.user(), check));
    }

    private synchronized Optional<Workspace> takeIdle(Workspace.Key key) {
        Optional<Workspace> found =
                idle.stream().filter(workspace -> workspace.key().equals(key)).findFirst();
        found.ifPresent(idle::remove);
        return found;
    }

    /** @param workspace one whose session keeps nothing of its last statement */
    synchronized void giveBack(Workspace workspace) {
        idle.addFirst(workspace);
        if (closed || idle.size() > 2 * limits.statements()) {
            idle.removeLast().close();
        }
    }

    private void endServer() {
        if (server != null) {
            server.close();
        }
        Iterables.consumingIterable(idle).forEach(Workspace::close);
    }

    @Override
    public synchronized void close() {
        closed = true;
        endServer();
    }
}
