package io.tidewater.query.server;

import com.google.common.collect.ImmutableMap;
import io.tidewater.base.ClusterConfig;
import io.tidewater.base.ClusterStatus;
import io.tidewater.base.Environment;
import io.tidewater.base.Metrics;
import io.tidewater.base.NodeContext;
import io.tidewater.base.NodeSpec;
import io.tidewater.base.Role;
import io.tidewater.base.peer.CallKind;
import io.tidewater.base.peer.IncomingCall;
import io.tidewater.base.peer.QueryPeer;
import io.tidewater.base.peer.QueryPeers;
import io.tidewater.base.peer.Standing;
import io.tidewater.engine.EngineLimits;
import io.tidewater.engine.QueryEngine;
import io.tidewater.follow.MirrorFollower;
import io.tidewater.follow.TenantHistory;
import io.tidewater.maintained.MaintainedQueries;
import io.tidewater.maintained.Policy;
import io.tidewater.pgwire.server.PgServer;
import io.tidewater.pgwire.server.ServerOptions;
import io.tidewater.query.access.Users;
import io.tidewater.table.access.AccessStore;
import io.tidewater.testkit.MemoryStore;
import io.tidewater.testkit.TestNodes;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** Query nodes in one process, which call each other without a network. Each has its own caches, users and bulletins. */
final class OwnerNodes implements AutoCloseable {
    static final String PASSWORD = "secret";

    Function<NodeContext, Policy> policy = Policy::of;
    Map<String, String> settings = Map.of();

    private final List<Node> all = new CopyOnWriteArrayList<>();
    private final Path dir;
    private final TenantHistory history;

    OwnerNodes(Path dir, TenantHistory history) {
        this.dir = dir;
        this.history = history;
    }

    /** @param divides the setting {@code query.divide_tenants} */
    Node start(String divides) {
        return start(divides, Optional.empty());
    }

    Node startOn(QueryPeers network) {
        return start("always", Optional.of(network));
    }

    private Node start(String divides, Optional<QueryPeers> network) {
        var node = new Node("query-" + (all.size() + 1), divides, network);
        var _ = node.backend.asOwner().announce(!divides.equals("never"));
        all.add(node);
        return node;
    }

    @Override
    public void close() {
        List<Node> started = List.copyOf(all);
        all.clear();
        started.forEach(Node::close);
    }

    final class Node implements QueryPeer, QueryPeers {
        private record Offer(Executor threads, Function<IncomingCall, byte[]> handler) {}

        final MemoryStore store = new MemoryStore();
        final AccessStore access = new AccessStore(store, Environment.SYSTEM);
        final MirrorFollower mirror = history.follower();
        final Users users = new Users(
                PASSWORD,
                access,
                mirror,
                () -> Duration.ZERO,
                Environment.SYSTEM,
                Duration.ofHours(1),
                Duration.ofDays(36_500));
        final QueryBackend backend;
        volatile Health health = Health.PROMPT;
        volatile Consumer<IncomingCall> beforeAnswer = _ -> {};

        private final String name;
        private final NodeSpec spec;
        private final Map<CallKind, Offer> offers = new ConcurrentHashMap<>();
        private final Metrics metrics;
        private final QueryEngine engine;
        private final MaintainedQueries shapes;
        private final PgServer server;

        private Node(String name, String divides, Optional<QueryPeers> network) {
            this.name = name;
            var self = new NodeSpec(name, Role.QUERY, "127.0.0.1", 4 * all.size(), dir.resolve(name));
            spec = self;
            // A worker would open the configured store, which by default is Amazon's.
            String nowhere = "http://127.0.0.1:"
                    + TestNodes.onLoopback(Role.STORE, 1, dir).getFirst().port();
            var config = ClusterConfig.generate(
                    Stream.concat(all.stream().map(node -> node.spec), Stream.of(self))
                            .toList(),
                    ImmutableMap.<String, String>builder()
                            .putAll(settings)
                            .put("query.divide_tenants", divides)
                            .put("store.endpoint", nowhere)
                            .buildOrThrow());
            var context = new NodeContext(config, self, false, Environment.SYSTEM);
            metrics = context.metrics();
            engine = new QueryEngine(EngineLimits.of(context), metrics);
            shapes = new MaintainedQueries(mirror, store, Environment.SYSTEM, policy.apply(context));
            backend = new QueryBackend(
                    context, mirror, engine, shapes, users, network.orElse(this), () -> ClusterStatus.of(List.of()));
            server = PgServer.start(
                    ServerOptions.on(self.host(), 0).withThreads(QueryBackend.sessionThreads()), backend);
        }

        Connection connect(String database) throws SQLException {
            return connect(database, ClusterConfig.OWNER);
        }

        Connection connect(String database, String user) throws SQLException {
            return DriverManager.getConnection(
                    "jdbc:postgresql://127.0.0.1:%d/%s".formatted(server.port(), database), user, PASSWORD);
        }

        long count(String counter) {
            return metrics.gauges().get(counter + "_total").longValue();
        }

        @Override
        public List<QueryPeer> connected() {
            return all.stream()
                    .filter(node -> !node.equals(this))
                    .map(QueryPeer.class::cast)
                    .toList();
        }

        @Override
        public void offer(CallKind kind, Executor threads, Function<IncomingCall, byte[]> handler) {
            offers.put(kind, new Offer(threads, handler));
        }

        @Override
        public String name() {
            return name;
        }

        @Override
        public Health health() {
            return health;
        }

        @Override
        public Standing standing() {
            return backend.asOwner().standing();
        }

        @Override
        public Duration roundTrip() {
            return Duration.ZERO;
        }

        @Override
        public CompletableFuture<byte[]> call(CallKind kind, byte[] request) {
            var reply = new CompletableFuture<byte[]>();
            var call = new IncomingCall() {
                @Override
                public byte[] request() {
                    return request;
                }

                @Override
                public boolean isCancelled() {
                    return reply.isCancelled();
                }
            };
            Offer offer = offers.get(kind);
            Consumer<IncomingCall> hook = beforeAnswer;
            offer.threads.execute(() -> {
                try {
                    hook.accept(call);
                    reply.complete(offer.handler.apply(call));
                } catch (RuntimeException e) {
                    reply.completeExceptionally(e);
                }
            });
            return reply;
        }

        private void close() {
            backend.ownTenants().close();
            server.close();
            backend.asOwner().close();
            shapes.close();
            engine.close();
            mirror.close();
        }
    }
}
