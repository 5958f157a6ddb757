package io.tidewater.query.activity;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.tidewater.base.ClusterConfig;
import io.tidewater.engine.RunningQuery;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgwire.server.Client;
import io.tidewater.query.warm.Workload;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
            long connectedMicros,
            @Nullable Long transactionMicros,
            long queryMicros,
            String query,
            @Nullable String lane) {}

    enum Signalled {
        YES,
        NOT_HERE,
        DENIED
    }

    /** @param running null once the statement has finished */
    private record Doing(
            String application,
            String sql,
            Instant since,
            @Nullable RunningQuery running) {}

    /** One session's line. Its own thread writes it, and any thread reads it. */
    public final class Entry implements AutoCloseable {
        private final Client client;
        private final Instant connected;
        private volatile Doing doing;
        private volatile @Nullable Instant transactionStart;

        private Entry(Client client, Instant connected) {
            this.client = client;
            this.connected = connected;
            doing = new Doing(application(), "", connected, null);
        }

        public void transactionBegan(@Nullable Instant start) {
            transactionStart = start;
        }

        public void started(String sql, Instant now, RunningQuery query) {
            doing = new Doing(application(), sql, now, query);
        }

        public void finished() {
            Doing last = doing;
            doing = new Doing(last.application(), last.sql(), last.since(), null);
        }

        private String application() {
            return client.settings().get("application_name");
        }

        private Line line() {
            Doing now = doing;
            RunningQuery running = now.running();
            return new Line(
                    client.database(),
                    client.processId(),
                    client.user(),
                    now.application(),
                    addressOf(client),
                    micros(connected),
                    Optional.ofNullable(transactionStart).map(Sessions::micros).orElse(null),
                    micros(now.since()),
                    now.sql().strip(),
                    running == null ? null : running.stage().toString());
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
                .filter(entry -> mayControl(viewer, entry.client.user()))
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
