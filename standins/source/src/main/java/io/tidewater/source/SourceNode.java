package io.tidewater.source;

import io.tidewater.base.ClusterConfig;
import io.tidewater.base.Gauges;
import io.tidewater.base.Metrics;
import io.tidewater.base.Node;
import io.tidewater.base.NodeContext;
import io.tidewater.base.NodeReport;
import io.tidewater.base.Role;
import io.tidewater.base.Secret;
import io.tidewater.base.Settings;
import io.tidewater.base.Threads;
import io.tidewater.base.Tls;
import io.tidewater.base.UserError;
import io.tidewater.consensus.GroupConfig;
import io.tidewater.consensus.Leadership;
import io.tidewater.consensus.ReplicaStatus;
import io.tidewater.objects.ObjectStore;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgwire.server.Backend;
import io.tidewater.pgwire.server.Client;
import io.tidewater.pgwire.server.PgServer;
import io.tidewater.pgwire.server.ScramVerifier;
import io.tidewater.pgwire.server.ServerOptions;
import io.tidewater.pgwire.server.Session;
import io.tidewater.source.commitlog.Fragments;
import io.tidewater.source.exec.Plans;
import io.tidewater.source.exec.SourceSession;
import io.tidewater.source.replica.Replica;
import io.tidewater.source.storage.BaseRows;
import io.tidewater.source.storage.RowStore;
import io.tidewater.source.txn.Bounds;
import io.tidewater.source.txn.TransactionManager;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** One node of the built-in source: a member of its Raft group, a SQL port, and at times capture. */
public final class SourceNode implements Node {
    /** At 25,000 commits a second of up to 100 ms each, 2,500 are busy. */
    private static final int MAX_CONNECTIONS = 4000;

    private static final long MIB = 1 << 20;
    private static final long LARGEST_AUTOMATIC_BACKLOG = 32L << 30;
    /** Writes stop while there is still room to flush, to commit what was admitted, and to take a snapshot. */
    private static final long DISK_RESERVE = 512 * MIB;

    /** A row is copied in the log, in storage and in capture at once, and so it is in apply. */
    private static final int HEAP_FOR_EACH_BYTE_OF_A_ROW = 15;

    private final NodeContext context;
    private final @Nullable SSLContext tls;
    private final Bounds bounds;
    private final HistoryCheck history;
    private final LeaderDuties.Shared shared;
    private final SourceMachine machine;
    private final Understudy understudy;
    private final Deputy deputy;
    private final ScheduledExecutorService monitor = Threads.scheduler("source-monitor", 1);
    private volatile io.tidewater.consensus.@Nullable Replica member;
    private volatile @Nullable PgServer server;
    private volatile @Nullable LeaderDuties term;

    private SourceNode(NodeContext context, ObjectStore store, BaseRows baseRows) {
        this.context = context;
        tls = Tls.forUsers(context);
        Path directory = context.self().dataDir();
        history = new HistoryCheck(new FolderStamp(directory, context.environment()));
        long maxBacklog = context.get(Settings.SOURCE_MAX_BACKLOG)
                .orElseGet(() ->
                        Math.clamp(directory.toFile().getUsableSpace() / 2, DISK_RESERVE, LARGEST_AUTOMATIC_BACKLOG));
        bounds = new Bounds(maxBacklog, context.get(Settings.SOURCE_MAX_PENDING_ROWS));
        shared = new LeaderDuties.Shared(
                context, store, bounds, history, this::readLog, new BucketWatch(context, store));
        machine = new SourceMachine(
                directory.resolve("rows"),
                rows -> new RowStore(rows, context.get(Settings.SOURCE_STORAGE).equals("dense"), baseRows),
                Math.min(maxBacklog / 1024, 8 * MIB),
                history,
                new Events());
        LongSupplier commits =
                () -> machine.replica().map(Replica::commitsApplied).orElse(0L);
        understudy = new Understudy(directory.resolve("rehearsal"), tls, commits, this::follows);
        deputy = new Deputy(
                shared,
                () -> machine.replica().filter(_ -> follows()),
                new Busyness(commits, context.get(Settings.SOURCE_FOLLOWER_CAPTURE_RATE))::isBusy);
    }

    private boolean follows() {
        return !bounds.diskFull()
                && status().filter(
                                status -> !status.leading() && status.problems().isEmpty())
                        .isPresent();
    }

    public static Node start(NodeContext context, ObjectStore store, BaseRows baseRows) {
        SourceNode node = null;
        try {
            Files.createDirectories(context.self().dataDir());
            node = new SourceNode(context, store, baseRows);
            node.open();
            return node;
        } catch (IOException | RuntimeException e) {
            if (node != null) {
                node.close();
            }
            throw e instanceof RuntimeException failure
                    ? failure
                    : new UserError("The source cannot start: " + e.getMessage(), e);
        }
    }

    private void register(Metrics metrics) {
        metrics.watch(
                "source_history_checked",
                "1 once the source has matched its log with the bucket.",
                () -> history.matched() ? 1 : 0);
        metrics.watch(
                "source_lock_waits_total",
                "Waits for a lock.",
                this::transactionManager,
                TransactionManager::lockWaits);
        metrics.watch(
                "source_early_commits_total",
                "Commits that released their locks early.",
                this::transactionManager,
                TransactionManager::earlyCommits);
        Supplier<Optional<Replica>> leading = () -> transactionManager().map(TransactionManager::replica);
        metrics.watch(
                Gauges.SOURCE_POSITION,
                "The position of the source's last commit.",
                leading,
                replica -> replica.state().head().position());
        metrics.watch(
                Gauges.SOURCE_BACKLOG_BYTES,
                "Log that the source holds for capture.",
                leading,
                replica -> replica.backlog().bytes());
        metrics.watch(Gauges.COMMITS, "The source's commits.", leading, Replica::commitsApplied);
        metrics.watch(
                "source_open_large_transactions",
                "Large transactions that are open.",
                leading,
                replica -> replica.state().open().size());
        metrics.watch(
                "source_sweeps_pending",
                "Clean-ups that the source has yet to do.",
                leading,
                replica -> replica.sweeper().choresLeft());
    }

    private void open() throws IOException {
        register(context.metrics());
        server = PgServer.start(
                ServerOptions.on(context.self().host(), context.self().port())
                        .withTls(tls)
                        .withMaxConnections(MAX_CONNECTIONS),
                new Sessions());
        long snapshotEveryBytes = Math.clamp(bounds.maxBacklogBytes() / 8, MIB, 256 * MIB);
        member = io.tidewater.consensus.Replica.start(
                GroupConfig.of(
                        context, context.config().nodes(Role.SOURCE), Fragments.MAX_FRAGMENT_BYTES, snapshotEveryBytes),
                machine);
        var _ = monitor.scheduleWithFixedDelay(this::observe, 0, 100, TimeUnit.MILLISECONDS);
        understudy.start();
        deputy.start();
    }

    private void observe() {
        bounds.setDiskFull(context.self().dataDir().toFile().getUsableSpace() < diskReserve());
        status().filter(status -> status.problems().isEmpty())
                .ifPresent(status -> history.joinedAt(status.appliedIndex()));
    }

    private long diskReserve() {
        return Math.min(DISK_RESERVE, context.self().dataDir().toFile().getTotalSpace() / 8);
    }

    private Optional<ReplicaStatus> status() {
        return Optional.ofNullable(member).map(io.tidewater.consensus.Replica::status);
    }

    private Optional<io.tidewater.consensus.Entry> readLog(long fromIndex) throws IOException {
        return Optional.ofNullable(member)
                .orElseThrow(() -> new IOException("it is not open yet"))
                .read(fromIndex);
    }

    private Optional<TransactionManager> transactionManager() {
        LeaderDuties current = term;
        return current == null ? Optional.empty() : current.transactionManager();
    }

    private boolean takesWrites() {
        LeaderDuties current = term;
        return current != null && current.matchesMetalog();
    }

    @Override
    public NodeReport report() {
        List<String> problems = new ArrayList<>();
        ReplicaStatus status = status().orElseThrow();
        problems.addAll(status.problems());
        Optional<TransactionManager> transactionManager = transactionManager();
        transactionManager.ifPresent(leader -> {
            leader.problem().ifPresent(problems::add);
            if (!takesWrites()) {
                problems.add("The source takes no writes until it has checked its history against the mirror.");
            }
            Optional.ofNullable(term).flatMap(LeaderDuties::mending).ifPresent(problems::add);
            Optional.ofNullable(term)
                    .flatMap(LeaderDuties::capture)
                    .map(Node::report)
                    .ifPresent(capture -> problems.addAll(capture.problems()));
        });
        deputy.capture().ifPresent(capture -> problems.addAll(capture.report().problems()));
        boolean serving =
                status.problems().isEmpty() && (!status.leading() || (transactionManager.isPresent() && takesWrites()));
        return new NodeReport(serving, transactionManager.isPresent(), problems);
    }

    @Override
    public void close() {
        monitor.shutdownNow();
        understudy.close();
        deputy.close();
        Optional.ofNullable(server).ifPresent(PgServer::close);
        Optional<LeaderDuties> last = Optional.ofNullable(term);
        last.ifPresent(LeaderDuties::end);
        last.ifPresent(LeaderDuties::awaitEnd);
        Optional.ofNullable(member).ifPresent(io.tidewater.consensus.Replica::close);
        machine.close();
    }

    private final class Events implements SourceMachine.Listener {
        @Override
        public void leadershipStarted(Leadership leadership, Replica replica) {
            LeaderDuties started = new LeaderDuties(shared, leadership, replica);
            term = started;
            started.start();
        }

        @Override
        public void leadershipEnded() {
            Optional.ofNullable(term).ifPresent(LeaderDuties::end);
        }

        @Override
        public boolean hasRoom() {
            return !bounds.diskFull();
        }

        @Override
        public long reservedBytes() {
            return diskReserve();
        }

        @Override
        public boolean isCaptureStalled() {
            LeaderDuties current = term;
            return current != null && current.isCaptureStalled();
        }

        @Override
        public CompletableFuture<?> probeStore() {
            return CompletableFuture.runAsync(
                    () -> StoreProbe.run(shared.store(), context.self().name()),
                    context.environment().io());
        }

        @Override
        public Deputy.Answer answer(Deputy.Offer offer) {
            LeaderDuties current = term;
            return current == null ? new Deputy.Answer(false, 0) : current.answer(offer);
        }

        @Override
        public void evictReaders() {
            Optional.ofNullable(server).ifPresent(running -> running.clients().forEach(Client::terminate));
        }
    }

    private final class Sessions implements Backend, SourceSession.Host {
        private final Plans plans = new Plans();
        private final long maxRowBytes = Math.min(
                        Runtime.getRuntime().maxMemory(),
                        context.get(Settings.APPLY_HEAP).orElse(Long.MAX_VALUE))
                / HEAP_FOR_EACH_BYTE_OF_A_ROW;
        private final ScramVerifier owner =
                ScramVerifier.forPassword(context.config().secret(Secret.OWNER_PASSWORD));

        @Override
        public Optional<ScramVerifier> verifier(String user) {
            return Optional.of(owner).filter(_ -> user.equals(ClusterConfig.OWNER));
        }

        @Override
        public Session open(Client client) {
            if (!client.database().equals(ClusterConfig.SOURCE_DATABASE)) {
                throw new PgException(
                                SqlState.INVALID_CATALOG_NAME, "database \"" + client.database() + "\" does not exist")
                        .withHint("The source's database is \"" + ClusterConfig.SOURCE_DATABASE + "\".");
            }
            return new SourceSession(client, this, plans);
        }

        @Override
        public TransactionManager transactionManager() {
            return SourceNode.this
                    .transactionManager()
                    .orElseThrow(() -> isStandby()
                            ? new PgException(SqlState.READ_ONLY_SQL_TRANSACTION, "this source node is not the leader")
                                    .withHint(
                                            "List all source nodes, with target_session_attrs=read-write or targetServerType=primary.")
                            : new PgException(SqlState.INSUFFICIENT_RESOURCES, "the source's disk is full"));
        }

        @Override
        public Instant now() {
            return context.environment().now();
        }

        @Override
        public long maxRowBytes() {
            return maxRowBytes;
        }

        /** A lone node that a full disk has stopped has nobody to send clients to, so it tells them the cause. */
        @Override
        public boolean isStandby() {
            return SourceNode.this.transactionManager().isEmpty()
                    && !(bounds.diskFull()
                            && context.config().nodes(Role.SOURCE).size() == 1);
        }
    }
}
