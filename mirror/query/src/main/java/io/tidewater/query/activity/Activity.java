package io.tidewater.query.activity;

import com.google.common.base.Suppliers;
import io.tidewater.base.Bill;
import io.tidewater.base.ClusterConfig;
import io.tidewater.base.ClusterTls;
import io.tidewater.base.Json;
import io.tidewater.base.NodeContext;
import io.tidewater.base.Settings;
import io.tidewater.base.peer.PeerAddress;
import io.tidewater.base.peer.QueryPeers;
import io.tidewater.follow.agree.PeerPort;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgwire.server.Client;
import io.tidewater.query.system.CatalogRows;
import io.tidewater.query.system.PrivilegeRows;
import io.tidewater.query.system.SystemRows;
import io.tidewater.query.warm.Workload;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The sessions and statements of all query nodes, as any one shows them. A node that does not answer is left out, with a warning. */
public final class Activity {
    private static final Logger LOG = LoggerFactory.getLogger(Activity.class);
    private static final int GREETING = 0x91;
    private static final double NANOS_PER_MILLI = 1e6;

    private enum Verb {
        LIST_SESSIONS,
        LIST_COSTS,
        RESET_COSTS,
        CANCEL,
        TERMINATE
    }

    private record Request(Verb verb, String user, int processId) {}

    private record Reply(
            String node, List<Sessions.Line> sessions, List<StatementCosts.Line> costs, Sessions.Signalled signalled) {}

    private final NodeContext context;
    private final QueryPeers others;
    private final Sessions sessions = new Sessions();
    private final StatementCosts costs = new StatementCosts();
    private final Supplier<SSLContext> tls;
    private final boolean logs;

    public Activity(NodeContext context, QueryPeers others) {
        this.others = others;
        this.context = context;
        tls = Suppliers.memoize(() -> ClusterTls.forClient(context.config()).context());
        logs = context.get(Settings.QUERY_LOG_STATEMENTS).equals("on");
    }

    /** Those of this node. */
    public Sessions sessions() {
        return sessions;
    }

    public StatementRun begin(Client client, String statement) {
        return new StatementRun(costs, context.environment(), logs, client, statement);
    }

    /** Counts what this node has done for another's statement, however that ends. */
    public void noteWorkForPeer(String user, String database, StatementForm form, Bill bill) {
        costs.add(
                new StatementCosts.Key(user, database, form),
                new StatementCosts.Cost(0, 0, 0, 0, Long.MAX_VALUE, 0, bill.totals()));
    }

    public void answerPeers(PeerPort port) {
        port.offer(GREETING, (in, out) -> {
            try (out) {
                out.write(Json.bytes(answer(Json.MAPPER.readValue(new DataInputStream(in).readUTF(), Request.class))));
            }
        });
    }

    /**
     * Fills {@code pg_stat_activity}.
     *
     * @param users the mirror's, with the owner first
     */
    public void listSessions(Client viewer, List<String> users, SystemRows out) {
        for (Reply reply : askAll(viewer, Verb.LIST_SESSIONS, 0)) {
            for (Sessions.Line line : reply.sessions()) {
                boolean idles = line.state() != Sessions.State.ACTIVE;
                out.add()
                        .with("datid", CatalogRows.databaseOid(line.database()))
                        .with("datname", line.database())
                        .with("pid", line.processId())
                        .with(
                                "usesysid",
                                PrivilegeRows.userOid(line.user(), users).orElse(null))
                        .with("usename", line.user())
                        .with("application_name", line.application())
                        .with("client_addr", line.address())
                        .with("backend_start", instant(line.connectedMicros()))
                        .with("client_port", line.port())
                        .with("xact_start", instant(line.transactionMicros()))
                        .with("query_start", instant(line.queryMicros()))
                        .with("state_change", instant(line.stateMicros()))
                        .with("wait_event_type", idles ? "Client" : null)
                        .with("wait_event", idles ? "ClientRead" : null)
                        .with("state", line.state().text)
                        .with("query", line.query())
                        .with("lane", line.lane())
                        .with("node", reply.node());
            }
        }
    }

    /** Fills {@code tidewater.statements}. */
    public void listCosts(Client viewer, SystemRows out) {
        Map<StatementCosts.Key, StatementCosts.Cost> all = new HashMap<>();
        for (Reply reply : askAll(viewer, Verb.LIST_COSTS, 0)) {
            reply.costs().forEach(line -> all.merge(line.key(), line.cost(), StatementCosts.Cost::plus));
        }
        all.values().removeIf(cost -> cost.calls() == 0);
        all.forEach((key, cost) -> out.add()
                .with("user_name", key.user())
                .with("database", key.database())
                .with("queryid", key.form().id())
                .with("query", key.form().text())
                .with("calls", cost.calls())
                .with("errors", cost.errors())
                .with("rows", cost.rows())
                .with("total_exec_time", cost.nanos() / NANOS_PER_MILLI)
                .with("min_exec_time", cost.leastNanos() / NANOS_PER_MILLI)
                .with("max_exec_time", cost.mostNanos() / NANOS_PER_MILLI)
                .with("mean_exec_time", cost.nanos() / NANOS_PER_MILLI / cost.calls())
                .with("total_work_time", cost.bill().workNanos() / NANOS_PER_MILLI)
                .with("scanned_rows", cost.bill().rows())
                .with("fetched_bytes", cost.bill().fetchedBytes()));
    }

    public void resetCosts(Client sender) {
        if (!sender.user().equals(ClusterConfig.OWNER)) {
            throw new PgException(SqlState.INSUFFICIENT_PRIVILEGE, "only the owner may reset the statements' costs");
        }
        var _ = askAll(sender, Verb.RESET_COSTS, 0);
    }

    /** Returns false if no node has such a session. */
    public boolean signal(Client sender, int processId, boolean terminate) {
        List<Sessions.Signalled> outcomes = askAll(sender, terminate ? Verb.TERMINATE : Verb.CANCEL, processId).stream()
                .map(Reply::signalled)
                .toList();
        if (outcomes.contains(Sessions.Signalled.DENIED)) {
            throw new PgException(SqlState.INSUFFICIENT_PRIVILEGE, "only the owner may stop another user's query");
        } else if (!outcomes.contains(Sessions.Signalled.YES)) {
            sender.notice(SqlState.WARNING, "there is no session " + processId);
            return false;
        }
        return true;
    }

    private static @Nullable Instant instant(@Nullable Long micros) {
        return micros == null ? null : Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
    }

    private List<Reply> askAll(Client asker, Verb verb, int processId) {
        if (Workload.isRehearsal(asker)) {
            // The warm-up repeats the queries of others, and must not act for them.
            return List.of();
        }
        var request = new Request(verb, asker.user(), processId);
        List<Reply> replies = new ArrayList<>(List.of(answer(request)));
        if (replies.getFirst().signalled() != Sessions.Signalled.NOT_HERE) {
            return replies;
        }
        List<PeerAddress> peers = others.known();
        List<Optional<Reply>> answers = context.environment().inParallel(peers, peer -> ask(peer, request));
        for (int i = 0; i < peers.size(); i++) {
            String warning =
                    "%s did not answer, and is left out".formatted(peers.get(i).name());
            answers.get(i).ifPresentOrElse(replies::add, () -> asker.notice(SqlState.WARNING, warning));
        }
        return replies;
    }

    private Optional<Reply> ask(PeerAddress peer, Request request) {
        try (Socket socket = PeerPort.connect(peer, tls.get())) {
            var out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
            out.write(GREETING);
            out.writeUTF(Json.text(request));
            out.flush();
            return Optional.of(Json.MAPPER.readValue(socket.getInputStream(), Reply.class));
        } catch (IOException e) {
            LOG.debug("Cannot ask {} for its activity", peer.name(), e);
            return Optional.empty();
        }
    }

    private Reply answer(Request request) {
        if (request.verb() == Verb.RESET_COSTS) {
            costs.reset();
        }
        boolean signals = request.verb() == Verb.CANCEL || request.verb() == Verb.TERMINATE;
        return new Reply(
                context.self().name(),
                request.verb() == Verb.LIST_SESSIONS ? sessions.seenBy(request.user()) : List.of(),
                request.verb() == Verb.LIST_COSTS ? costs.seenBy(request.user()) : List.of(),
                signals
                        ? sessions.signal(request.user(), request.processId(), request.verb() == Verb.TERMINATE)
                        : Sessions.Signalled.NOT_HERE);
    }
}
