package io.tidewater.query.server;

import io.tidewater.base.ClusterConfig;
import io.tidewater.engine.RunningQuery;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgwire.server.Client;
import io.tidewater.query.system.SystemRows;
import io.tidewater.query.warm.Workload;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What each of the node's sessions is doing. The owner sees and may stop them all; other users only their own. */
final class Activity {
    /** @param running null once the statement has finished */
    record Doing(
            String application,
            String sql,
            Instant since,
            @Nullable RunningQuery running) {}

    /** One session's line. Its own thread writes it, and any thread reads it. */
    final class Entry implements AutoCloseable {
        private final Client client;
        private final Instant connected;
        private volatile Doing doing;
        private volatile @Nullable Instant transactionStart;

        private Entry(Client client, Instant connected) {
            this.client = client;
            this.connected = connected;
            doing = new Doing(application(), "", connected, null);
        }

        void transactionBegan(@Nullable Instant start) {
            transactionStart = start;
        }

        void started(String sql, Instant now, RunningQuery query) {
            doing = new Doing(application(), sql, now, query);
        }

        void finished() {
            Doing last = doing;
            doing = new Doing(last.application(), last.sql(), last.since(), null);
        }

        private String application() {
            return client.settings().get("application_name");
        }

        @Override
        public void close() {
            sessions.remove(client.processId(), this);
        }
    }

    private final Map<Integer, Entry> sessions = new ConcurrentHashMap<>();

    Entry register(Client client, Instant now) {
        var entry = new Entry(client, now);
        sessions.put(client.processId(), entry);
        return entry;
    }

    int connections() {
        return sessions.size();
    }

    /** Fills {@code pg_stat_activity}. */
    void list(Client viewer, SystemRows out) {
        for (Entry entry : sessions.values()) {
            if (!mayControl(viewer, entry.client)) {
                continue;
            }
            Doing doing = entry.doing;
            RunningQuery running = doing.running();
            Instant transactionStart = entry.transactionStart;
            out.add()
                    .with("datname", entry.client.database())
                    .with("pid", entry.client.processId())
                    .with("usename", entry.client.user())
                    .with("application_name", doing.application())
                    .with(
                            "client_addr",
                            entry.client.address() instanceof InetSocketAddress from ? from.getHostString() : null)
                    .with("backend_start", entry.connected)
                    .with("xact_start", transactionStart)
                    .with("query_start", doing.since())
                    .with(
                            "state",
                            running != null ? "active" : transactionStart != null ? "idle in transaction" : "idle")
                    .with("query", doing.sql().strip())
                    .with("lane", running == null ? null : running.stage());
        }
    }

    /** Returns false if this node has no such session. */
    boolean signal(Client sender, int processId, Consumer<Client> signal) {
        // The id in a query of the warm-up meant a session of another node.
        Entry target = Workload.isRehearsal(sender) ? null : sessions.get(processId);
        if (target == null) {
            sender.notice(SqlState.WARNING, "this query node has no session " + processId);
            return false;
        }
        if (!mayControl(sender, target.client)) {
            throw new PgException(SqlState.INSUFFICIENT_PRIVILEGE, "only the owner may stop another user's query");
        }
        signal.accept(target.client);
        return true;
    }

    private static boolean mayControl(Client actor, Client target) {
        return actor.user().equals(ClusterConfig.OWNER) || actor.user().equals(target.user());
    }
}
