package io.tidewater.query.activity;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.tidewater.base.ClusterConfig;
import io.tidewater.engine.admission.RunningQuery;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgwire.server.Client;
import io.tidewater.pgwire.server.TransactionStatus;
import io.tidewater.query.warm.Workload;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** What each of this node's sessions is doing. The owner sees and may stop them all; other users only their own. */
public final class Sessions {
    /** A row of {@code pg_stat_activity}. */
    record Line(
            String database,
            int processId,
            String user,
            String application,
            @Nullable String address,
            @Nullable Integer port,
            long connectedMicros,
            @Nullable Long transactionMicros,
            @Nullable Long queryMicros,
            long stateMicros,
            State state,
            String query,
            @Nullable String lane) {}

    enum State {
        ACTIVE("active"),
        IDLE("idle"),
        IN_BLOCK("idle in transaction"),
        IN_FAILED_BLOCK("idle in transaction (aborted)");

        final String text;

        State(String text) {
            this.text = text;
        }
    }

    enum Signalled {
        YES,
        NOT_HERE,
        DENIED
    }

    private record Doing(
            String application,
            String sql,
            @Nullable Instant queryStart,
            @Nullable Instant transactionStart,
            State state,
            Instant since) {}

    /** One session's line. Its own thread writes it, and any thread reads it. */
    public final class Entry implements AutoCloseable {
        private final Client client;
        private final Instant connected;
        private volatile Doing doing;

        /** Set while a query holds a place or rows, which that of a cursor does in an idle session too. */
        private volatile @Nullable RunningQuery running;

        private Entry(Client client, Instant connected) {
            this.client = client;
            this.connected = connected;
            doing = new Doing(application(), "", null, null, State.IDLE, connected);
        }

        public void began(String sql, Instant now, Instant transactionStart) {
            doing = new Doing(application(), sql, now, transactionStart, State.ACTIVE, now);
        }

        public void idles(TransactionStatus status, Instant now, Instant transactionStart) {
            State state = switch (status) {
                case IMPLICIT -> State.IDLE;
                case BLOCK -> State.IN_BLOCK;
                case FAILED -> State.IN_FAILED_BLOCK;
            };
            Doing last = doing;
            doing = new Doing(
                    application(),
                    last.sql(),
                    last.queryStart(),
                    state == State.IN_BLOCK ? transactionStart : null,
                    state,
                    now);
        }

        public void started(RunningQuery query) {
            running = query;
        }

        public void finished() {
            running = null;
        }

        private String application() {
            return client.settings().get("application_name");
        }

        private Line line() {
            RunningQuery query = running;
            Doing now = doing;
            return new Line(
                    client.database(),
                    client.processId(),
                    client.user(),
                    now.application(),
                    addressOf(client),
                    client.address() instanceof InetSocketAddress from ? from.getPort() : null,
                    micros(connected),
                    now.transactionStart() == null ? null : micros(now.transactionStart()),
                    now.queryStart() == null ? null : micros(now.queryStart()),
                    micros(now.since()),
                    now.state(),
                    now.sql().strip(),
                    query == null ? null : query.stage().toString());
        }

        @Override
        public void close() {
            sessions.remove(client.processId(), this);
            if (!Workload.isRehearsal(client)) {
                users.remove(client.user());
            }
        }
    }

    private final Map<Integer, Entry> sessions = new ConcurrentHashMap<>();
    private final Multiset<String> users = ConcurrentHashMultiset.create();

    /** @throws PgException 53300 if the user has as many sessions here as the limit allows */
    public Entry register(Client client, Instant now, OptionalInt limit) {
        var entry = new Entry(client, now);
        if (!Workload.isRehearsal(client) && users.add(client.user(), 1) >= limit.orElse(Integer.MAX_VALUE)) {
            users.remove(client.user());
            throw new PgException(
                    SqlState.TOO_MANY_CONNECTIONS, "too many connections for role \"%s\"".formatted(client.user()));
        }
        sessions.put(client.processId(), entry);
        return entry;
    }

    public int count() {
        return sessions.size();
    }

    List<Line> seenBy(String viewer) {
        return sessions.values().stream()
                .filter(entry -> mayControl(viewer, entry.client.user()) && !Workload.isRehearsal(entry.client))
                .map(Entry::line)
                .toList();
    }

    Signalled signal(String sender, int processId, boolean terminate) {
        Entry target = sessions.get(processId);
        if (target == null) {
            return Signalled.NOT_HERE;
        } else if (!mayControl(sender, target.client.user())) {
            return Signalled.DENIED;
        } else if (terminate) {
            target.client.terminate();
        } else {
            target.client.cancel();
        }
        return Signalled.YES;
    }

    private static long micros(Instant time) {
        return ChronoUnit.MICROS.between(Instant.EPOCH, time);
    }

    static boolean mayControl(String actor, String user) {
        return actor.equals(ClusterConfig.OWNER) || actor.equals(user);
    }

    static @Nullable String addressOf(Client client) {
        return client.address() instanceof InetSocketAddress from ? from.getHostString() : null;
    }
}
