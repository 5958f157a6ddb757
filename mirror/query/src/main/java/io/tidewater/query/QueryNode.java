package io.tidewater.query;

import com.google.common.base.Suppliers;
import com.google.common.collect.Streams;
import io.tidewater.base.ClusterConfig;
import io.tidewater.base.ClusterStatus;
import io.tidewater.base.MemoryAccount;
import io.tidewater.base.Metrics;
import io.tidewater.base.Node;
import io.tidewater.base.NodeContext;
import io.tidewater.base.NodeReport;
import io.tidewater.base.Secret;
import io.tidewater.base.Settings;
import io.tidewater.base.Threads;
import io.tidewater.base.Tls;
import io.tidewater.base.peer.PeerAddress;
import io.tidewater.engine.EngineLimits;
import io.tidewater.engine.QueryEngine;
import io.tidewater.follow.MirrorFollower;
import io.tidewater.follow.ReadOptions;
import io.tidewater.follow.agree.PeerPort;
import io.tidewater.follow.call.LinkedPeers;
import io.tidewater.maintained.MaintainedQueries;
import io.tidewater.maintained.Policy;
import io.tidewater.objects.ObjectStore;
import io.tidewater.objects.StoreException;
import io.tidewater.pgwire.server.PgServer;
import io.tidewater.pgwire.server.ServerOptions;
import io.tidewater.query.access.Users;
import io.tidewater.query.server.CancelRelay;
import io.tidewater.query.server.DescriptionWait;
import io.tidewater.query.server.QueryBackend;
import io.tidewater.query.shed.Shedding;
import io.tidewater.query.table.FileSweep;
import io.tidewater.query.table.LocalFiles;
import io.tidewater.query.warm.WarmUp;
import io.tidewater.scan.ReadException;
import io.tidewater.table.access.AccessStore;
import io.tidewater.table.access.NewestAccess;
import io.tidewater.table.access.SourceAccess;
import io.tidewater.table.state.MirrorState;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Follows the mirror in the store, and answers SQL about it over the PostgreSQL protocol. */
public final class QueryNode implements Node {
    private static final Duration STATUS_AGE = Duration.ofMillis(250);
    private static final Duration STANDING_AGE = Duration.ofMillis(20);

    private final ClusterConfig config;
    private final Metrics metrics;
    private final PeerPort peerPort;
    private final LinkedPeers peers;
    private final MirrorFollower mirror;
    private final QueryEngine engine;
    private final MaintainedQueries shapes;
    private final QueryBackend backend;
    private final PgServer server;
    private final WarmUp warmUp;
    private final Shedding shedding;
    private final Users users;
    private final ScheduledExecutorService sweeping = Threads.scheduler("own-files", 1);
    private final ScheduledExecutorService userWatch = Threads.scheduler("users", 1);

    public static QueryNode start(NodeContext context, ObjectStore store) {
        return new QueryNode(
                context, new LocalFiles(store, context.self().dataDir().resolve("temporary")));
    }

    @SuppressWarnings("FutureReturnValueIgnored") // It runs until the node closes.
    private QueryNode(NodeContext context, ObjectStore store) {
        config = context.config();
        metrics = context.metrics();
        peerPort = new PeerPort(context, store);
        peers = new LinkedPeers(context, peerPort);
        mirror = MirrorFollower.start(context, store, peerPort);
        new ClientsHeap(MemoryAccount.CLIENTS, mirror::lendHeap).enforce();
        // A client that falls silent in its turn must leave room for the others' statements.
        MemoryAccount.TURNS.limitTo(MemoryAccount.CLIENTS.limitBytes() / 3 * 2);
        engine = new QueryEngine(EngineLimits.of(context), context.metrics());
        engine.startWorker();
        int scanRequests = Math.toIntExact(context.get(Settings.QUERY_SCAN_REQUESTS));
        mirror.limitFetchingAhead(() -> engine.servesDashboards() ? scanRequests : Integer.MAX_VALUE);
        engine.refuseOverload(context.get(Settings.QUERY_OVERLOAD_WAIT));
        shapes = new MaintainedQueries(mirror, store, context.environment(), Policy.of(context));
        shapes.register(context.metrics());
        Supplier<ClusterStatus> status = Suppliers.memoizeWithExpiration(() -> collectStatus(context), STATUS_AGE);
        users = new Users(
                context.config().secret(Secret.OWNER_PASSWORD),
                new AccessStore(store, context),
                mirror,
                () -> status.get().storeSilenceAtWriters(),
                context.environment(),
                context.get(Settings.QUERY_ACCESS_TIMEOUT),
                context.get(Settings.QUERY_SOURCE_ACCESS_TIMEOUT));
        context.metrics().watch("users_read", "Time since the list of users was last read.", users.reading());
        backend = new QueryBackend(context, mirror, engine, shapes, users, peers, status);
        server = PgServer.start(
                ServerOptions.on(context.self().host(), context.self().port())
                        .withTls(Tls.forUsers(context))
                        .withMaxConnections(Math.toIntExact(context.get(Settings.QUERY_MAX_CONNECTIONS)))
                        .withThreads(QueryBackend.sessionThreads())
                        .withStrayCancels(new CancelRelay(context, peers)::pass),
                backend);
        backend.activity().answerPeers(peerPort);
        CancelRelay.receive(peerPort, server);

        warmUp = new WarmUp(
                context,
                backend,
                backend.workload(),
                peerPort,
                peers,
                QueryBackend.sessionThreads(),
                this::canAnswerTenants);
        backend.ownTenants().start(() -> canAnswerTenants() && !warmUp.holdsClientsBack(), warmUp::hasBusyPeer);
        shedding = new Shedding(context, server, mirror, peers, this::ownReport, warmUp::rehearsesForBusyPeer);
        peers.announce(
                Suppliers.memoizeWithExpiration(() -> backend.asOwner().announce(report().serving()), STANDING_AGE));
        userWatch.scheduleWithFixedDelay(this::watchUsers, 0, 1, TimeUnit.SECONDS);
        var sweep = new FileSweep(store, users.views(), context.environment(), context.get(Settings.TABLES_RETENTION));
        long interval = sweep.interval().toMillis();
        sweeping.scheduleWithFixedDelay(sweep::run, interval, interval, TimeUnit.MILLISECONDS);
    }

    private void watchUsers() {
        if (mirror.isDozing() && backend.activity().sessions().count() == 0) {
            users.refreshSeldom();
        } else {
            users.refresh();
        }
    }

    /**
     * The state that a read of {@code applied} sees now. Afterwards {@link #access} is as new as for a read of {@code live}.
     *
     * @throws StoreException if this node cannot prove that it is current
     */
    public MirrorState applied() {
        try {
            // A node that does not follow the metalog serves the owner alone.
            if (mirror.followsMetalog()
                    && access().now().filter(SourceAccess::exists).isPresent()) {
                mirror.catchUp(ReadOptions.DEFAULT);
                users.makeUpForPause();
            }
            return mirror.readApplied();
        } catch (ReadException e) {
            throw new StoreException(String.valueOf(e.getMessage()), e, false);
        }
    }

    /** What the source says of who may read what. */
    public NewestAccess access() {
        return users.access();
    }

    @Override
    public NodeReport report() {
        return shedding.report();
    }

    @Override
    public boolean isDraining() {
        return shedding.isOn();
    }

    private boolean canAnswerTenants() {
        return mirror.report().serving() && mirror.isPreparedForTenants();
    }

    private NodeReport ownReport() {
        NodeReport report = DescriptionWait.report(config, mirror);
        List<String> problems = Streams.concat(
                        report.problems().stream(), shapes.problems().stream(), metrics.failingJobs().stream())
                .toList();
        return new NodeReport(
                report.serving() && users.hasLooked() && !warmUp.holdsClientsBack(), report.leader(), problems);
    }

    @Override
    public void close() {
        backend.ownTenants().close();
        shedding.close();
        userWatch.shutdownNow();
        sweeping.shutdownNow();
        warmUp.close();
        server.close();
        peers.close();
        backend.close();
        shapes.close();
        engine.close();
        MemoryAccount.CLIENTS.afterEachChange(() -> {});
        mirror.close();
        peerPort.close();
    }

    /** A query node that was added on another machine may be in no file here. */
    private ClusterStatus collectStatus(NodeContext context) {
        return ClusterStatus.collect(
                config.withNodes(context.listedNow().get()),
                Streams.concat(
                                context.joined().get().stream(),
                                Stream.of(context.self()),
                                peers.known().stream().map(PeerAddress::node))
                        .toList());
    }
}
